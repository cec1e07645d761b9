# Bug 2346: an empty voter copied given-up writes from an excluded voter

**Found by** a model that tested the operator's tools, on real processes. Release 0.3.0 has it too.

**How it showed.** A forced recovery gave up writes that only voter c had. Later, a started empty and c returned, while b was paused. All nodes then served in one generation, and `GET` returned a given-up value at a only, or at all of them.

**Cause.** a caught up from c, which did not know the record yet. When b sent it, a checked only whether the record excluded a itself.

**Fix.** Every asked voter has stored the record's proposal. So an incomplete disk that has no trace of it is not the disk that was asked, and is rebuilt like an excluded one if it has heard a clock above the record's. Until then, the holders of the record ignore that voter, so that they fetch nothing from it. No format changes.

**What stays.** The rule is skipped if a's own record excludes b, since that may be the later of [two separate recoveries](bug-585-forced-recovery-reuses-a-sequence.md), and a may have acknowledged writes since. So the bug remains if the recovery before, whose record c passes on, had excluded b.

**Cost.** An empty voter that hears the excluded one first starts its rebuild once more. In the tester's script, the two concurrent rebuilds began a new generation, which expired the changes cursors.

**Test.** `ExcludedSurvivorTest.emptyVoterKeepsNoRowsOfAnExcludedDonor`. All three cases failed without the fix. The remainder is an expected failure there. The tester's script passes, and so do 200 seeds of `OperatorScheduleTest`.
