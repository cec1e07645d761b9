# Bug 2422: a cut link at the sequencer gave updates `UNKNOWN`

**Found by** `FlashSaleUpdateTest.cutLinkFailsNoUpdate`, on [other courses](first-fixes-of-0.4.0.md#tests-that-depend-on-their-course) than its own. It gave no wrong answer.

**How it showed.** The link between the sequencer and its nearest voter was cut at 50 different times. In 36 runs, 7 to 18 updates of that voter got `UNKNOWN` at their deadline. The test's own time was one of the other 14.

**Cause.** A voter needs about 100 ms to tell a cut link from a dead peer. Until then the near voter takes the role, and the old sequencer keeps it. Both then select the third voter, but finished the batches that they had already stamped. For half a second three sequencers refused and overtook each other's rounds.

**Fix.** A sequencer that gives up its role for a cut link hands back the attempts that are in no result, as it does for [a slow disk](bug-1328-slow-sequencer-fails-updates.md). No update failed in 450 runs with cuts of all three links. In another 150, the slowest took 749 ms.

**Cost.** The returned updates start again. After a cut between the sequencer and the far voter, the longest gap between replies rose from 106 to 139 ms.

**What failed.** After a refusal, a round still waits for the grant of the silent voter. Ending that wait only replaced the error's text, and changed nothing beside the fix.

**Test.** That test, now with four times for this cut.
