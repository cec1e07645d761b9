# 122: a read replica's quarantined copy left no room for its rebuild

**Found by** the model tester who checked the fix of [K30](bug-30-forced-recovery.md), of which it was a regression. After one new disk and one reboot, a read replica on a disk that was 65% full stayed `LOADING`.

**Cause.** It moved its data to `*.damaged`, which is never deleted.

**Fix.** A read replica uses `outdated/`, which goes once the node has caught up or needs the space.

**Test.** `LostWritesTest.lossOfTwoDisksRebuildsTheReadReplica`.

**Cost.** The rebuild itself remains, because a rebooted voter cannot prove that its disk is not old.
