# Bug 224: link jitter made contended writes get `UNKNOWN`

**Fixed** by [write order without clocks](write-order.md). The regression test is `ContendedWriteTest.slowerLinkJustAfterAVotersFailureFailsNoWrite`.
The rest of this file describes the earlier design, whose proofs and expected failures are gone.

**Found by** the model tester of recorded histories.

**How it showed.** With `jitter_ms` of 40 to 80 on all links, and one key written in all regions, up to 10% of the writes got `UNKNOWN`, in 4 of 6 phases.

**Cause,** by reading: a delayed echo looks like a stop, so it [proves no stamp](bug-10-stopped-clock-without-clock-option.md), and a concurrent higher version voids the stream's proof.

**Fix and cost.** Those of [bug 138](bug-138-slew-fails-contended-writes.md), whose remainder applies. With it, none of 9,212 writes failed in four phases of the tester's script.

**What remains.** Beside a dead voter, the model tester of the clock fixes got `UNKNOWN` for 2 to 6% of such writes. The dead voter cannot report what it has answered. Its [stamp limit](bug-220-slew-confirms-low-stamp.md) now stands in for that report, except in the first 500 ms, or while another voter hears it.

**Test.** `VersionOrderTest.jitterFailsNoWriteOfAContendedKey`. `ClockKnownIssuesTest.slowerLinkFailsWriteOfAContendedKey` is the expected failure.
