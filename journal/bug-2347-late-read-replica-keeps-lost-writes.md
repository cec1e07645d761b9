# Bug 2347: a late read replica kept lost writes beside a voter that had not rebooted

**Found by** a model that tested the operator's tools, on real processes. It was a gap in the fix of [bug 722](bug-722-old-disks-keep-their-generation.md), which that of bug 2240 had opened.

**How it showed.** Two voters booted from old disks while the third was down. A read replica with later writes returned once they served. It went on returning those writes, in the same generation.

**Cause.** The voters remembered an outage only if all N disks were unproven.

**Fix.** They remember it if all N voters recover together, and W of their disks are unproven. No voter then gave a watermark after the highest clock of those disks, which was what the paused voter of bug 2240 had violated.

**What stays.** A third voter that kept running, cut off or paused, has such watermarks, so a late read replica proves nothing. That is in the known issue of bug 722.

**Test.** `GenerationTest.lateReadReplicaProvesALossBesideACompleteDisk`. Its case with a loss failed without the fix. The tester's script passes.
