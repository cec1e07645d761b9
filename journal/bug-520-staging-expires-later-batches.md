# Bug 520: a batch with a long deadline made later batches fail

**Found by** the simulation, once a workload sent batches with a deadline of 10 s beside others with 1 s. Four of its first 32 seeds missed availability.

**Cause.** A batch waits up to a quarter of its deadline, at most 2 s, for its rows to reach the peers over TCP. Batches leave that queue in order.
If the rows of a batch with a long deadline were lost, the batches behind it reached half of their own deadlines, and got `BUSY`.

**Fix.** A new batch limits the wait of those ahead of it to a quarter of its own deadline. The streams then carry their rows.
Letting it overtake them would have reordered the writes of a key.

**Test.** `BatchStagingTest.batchWithALongDeadlineDoesNotExpireALaterOne`.
