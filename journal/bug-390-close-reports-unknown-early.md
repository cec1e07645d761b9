# Bug 390: `close()` reported `UNKNOWN` for a write that could still get a version

**Found by** the model tester of the clients, by reading.

**How it showed.** A node was paused for 150 ms. A Java client sent it a write, closed, and got `UNKNOWN` within 13 ms. Another client then wrote the key. The first write replaced that one, 5 of 5 times.

**Cause.** Every other unknown outcome waits for the write's `BEFORE`. `closeShard` skipped that wait, and also ended the wait of writes that were in it. A node ignores the close of a connection for a write with `BEFORE`.

**Fix.** Such a write's future completes at its expiry, on a thread of the client. The same run then lost 0 of 5 writes.
The first version used the common pool. The model tester of the fix hung it with a parallel stream, and with a callback executor that was shut down and had `CallerRunsPolicy`.
The next model tester found two faults in the second version. Asking a Jakarta EE executor for `isShutdown()` threw, and ended the I/O thread at the first call. And an action that joined another write on the new thread never returned; it now throws, as on an I/O thread.
Blocking in `close()` was rejected: with a long deadline, it would hang on a healthy cluster.

**Test.** `ClientCloseTest`. `BulkWriterTest.reportsRowsAfterTheClientIsClosed` now compares errors by row, since the sent row fails last.

**Cost.** These futures complete after `close()` has returned: up to half of the deadline later, or all of it in a slot move. A caller that does not wait for them gets no order, as documented.
