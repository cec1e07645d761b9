# Bug 701: two simultaneous writes both timed out

**Found by** a model tester, with pairs of plain `SET` on two I/O threads and no fault: 17 of 1,005 pairs got `UNAVAILABLE` after a second. No release had the bug.

**Cause.** `ClockQuorum` keeps a peer's echo only while some waiting write lacks one, and `FloorWait` took the last write in its queue for the newest.
But a thread reads the clock before it enqueues a write. If the last write was older than the first, no echo was kept until a third write arrived.
The simulation never preempts a thread between those two steps.

**Fix.** `FloorWait` keeps the maximum of the submission times.

**Test.** `WriteStampingTest.writesThatAreQueuedOutOfTheirSubmissionOrderGetAFloor`.
