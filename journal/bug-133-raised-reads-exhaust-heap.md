# Bug 133: one small pipeline exhausted the heap

**Found by** the model tester of the clients.

**How it showed.** A connection sent `CGET key QUORUM` and an `MGET` that repeats the key 1,500 times, while another client gave the key a value of 1 MiB. The node exited with `OutOfMemoryError`. 9bc03b84 has it too.

**Cause.** Each item was charged for its own short value. `KeyLane` then replaced that by the earlier, slower read's newer one, which nothing charged.

**Fix.** The replacement passes the reply limit and the memory budget too.

**Test.** `PipelineEdgeTest.valueTakenFromAnEarlierReadCountsTowardTheReplyLimit`.

**Cost.** None, by reasoning.
