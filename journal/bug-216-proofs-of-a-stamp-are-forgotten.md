# Bug 216: a step of the shard's clock made writes get `UNKNOWN`

**Found by** simulation seeds 8026380, 8030714 and 8049939, all at 3 of 5. From 1.2 to 2.3% of the requests to a healthy quorum failed. No answer was wrong. Not run on real processes.

**Cause.** In the traced writes, enough peers' first echoes [proved the stamp](bug-10-stopped-clock-without-clock-option.md). But `StampVerifier` required N-W proofs at the same moment, and one unproven stamp delayed the check of all later ones.
By then the near peer's echo was no longer prompt, and a step of the shard's clock, as after a restart, had spoiled the other proofs.

**Fix.** Each peer has its own queue of stamps, and a stamp keeps each proof by clock or offset that it gets.

**Test.** `VersionOrderTest.clockStepBetweenTwoPeersEchoesFailsNoWrite`, and the seeds in `RecordedScenarioTest`. With eight run seeds each, 20 of 24 runs failed before, and none after.

**Cost.** Reasoned: one queue entry per write and peer.
