# Bug 430: a purge's deferral ran out during an outage

**Found by** the model tester of recorded histories.

**How it showed.** After a rolling restart, a region was cut off for longer than the retention of 20 s, with one write pending there. After the cut and a shrink, a cursor expired at 13 s, 2 of 2 times.

**Cause.** That write committed at the cut's end, which made the reader clock recent. The [deferral](bug-61-cursor-after-rebuilds.md) for such a clock had begun at the restart, and had ended meanwhile.

**Fix.** A voter's absence resets the deferral.

**Test.** `PurgeFaultTest.readerClockIsARetentionOldAfterARestartAndALongCut`.

**Cost** (reasoned). Tombstones stay for up to one more retention after such an outage.
It widens [bug 342](bug-342-restarts-stop-purges.md): the model tester of the fix restarted the two other voters within every retention, and saw no purge in four cycles, against two before. The fix stays, since late purges only cost space.
