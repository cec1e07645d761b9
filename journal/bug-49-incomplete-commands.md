# Bug 49: small incomplete commands exhausted the heap

Found by the model tester for RESP and stock clients.

**Symptom.** 8,000 connections stalled within a `SET` of 120 KB, and the node exited with `OutOfMemoryError`.

**Cause.** Every input buffer was charged, but only those over 256 KiB were refused or evicted. Inline commands and the input of paused connections were never refused.

**Fix.** The limit applies from 2 KiB on, and after every socket read. Without room, an incomplete command gets `BUSY`. A connection whose input cannot be skipped is closed.
Under memory pressure, a connection that stalls for 1 s within a command is closed too. The 2 KiB keep small requests working meanwhile, and total 20 MB at the default `max_connections`.

**Test.** `ClientMemoryTest.smallIncompleteCommandsStayWithinTheBudget`. With the tester's load, the buffers stayed at their limit of 128 MiB.

**Cost.** None below half of the limit, by reasoning.
