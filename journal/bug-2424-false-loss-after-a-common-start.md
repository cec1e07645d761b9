# Bug 2424: a first boot or a power loss could record a false loss

**Found by** simulation seed 92000321 at 12465286. The fix of [bug 722](bug-722-old-disks-keep-their-generation.md) had caused it, and no release has it.

**How it showed.** In the first second of a new cluster, without a fault, the voters logged that they had recovered on old disks. They began a new generation, so the read replica was rebuilt and a changes cursor expired. In scripted runs, that followed 2 of 18 first boots and 4 of 18 power losses at W = 3 of 3, and none at W = 2.

**Cause.** Voters that recover together remember the clocks from the end of their disks until that recovery. A read replica whose clock lies in between proves that the disks were old. But a voter begins to vote with the clock of its peers' last watermarks, which precedes the end of that interval by a link's delay and a heartbeat. A read replica caught up from the first such voter, and reported that clock to one that still recovered.

**Fix.** While a read replica hears any voter vote, it tells a recovering voter the clock at which it last followed that voter. It already did so once that voter was voting.

**What failed.** Ending the interval 0.5 s earlier missed a real witness, which had been cut off just before the disks were restored. Ignoring the reports that arrive before the local vote would not cover the seed, by its times.

**What stays** (reasoned). A read replica that restarts just after that catch-up, or loses that voter then, can still cause a false record. That loses no write.

**Test.** `GenerationTest.firstBootAndPowerLossRecordNoLoss`.
