# Bug 80: one slow disk fails requests

**Found by** the project's own runs. **How it showed.** With 550 ms per flush on one disk, 1,106 items failed.

It was repeated with each voter's disk slow for 8 s in turn, under 100,000 reads/s and a flash sale. No read failed during the faults, probably because of [the session bound](node-outages.md#the-session-bound). But 1,565 writes got `UNKNOWN`, all at the start of a fault.

**Cause.** A coordinator refuses writes once it knows that its disk is slow. Those that had arrived early in the first slow flush were already queued for the second, which ended after their deadline.

**Fix.** A stamped write now waits in `CommitWait` while a flush is in flight, where no peer can learn of it. It joins the same batch as before. Once the flush is 400 ms old, all waiting writes get `UNAVAILABLE`, and go to another replica.
That happens only if the watermarks of W peers show healthy disks; if all disks stall, waiting is better. With a limit of 500 ms, the same run failed no request, and the slowest write took 651 ms.
The limit was then lowered by reasoning, since two flushes of 480 ms also miss the deadline. A second run failed none either.

**A failed attempt** refused only the writes that would miss their deadline. 1,393 writes of the sale key still failed: a later write of the key was accepted, so the client could not repeat them.

**Limits.** The writes in the slow flush itself may be on the disk, so they must wait for it. That node's read p99 for the sale key is 65 ms, as before.

**Tests.** `AvailabilityTest.writesBehindTheFirstSlowFlushAreRefusedInTimeAndNeverAppear`, and `writesWaitOutAStallOfEveryDisk`.

**Cost.** By reasoning, a single stall of 400 to 900 ms now refuses overlapping pipelined writes of one key, which are not forwarded; earlier they succeeded late.
`ReadReplicaTest`'s lossy case rose from 89.6 to 90.3 ms, over its limit of 90. Over eight seeds the mean was 89.63 before and 89.65 after, with two and three seeds over the limit. The case now pools those seeds.
