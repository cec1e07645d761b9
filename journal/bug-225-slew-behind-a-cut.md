# Bug 225: an isolated node's slew moves the shard's versions ahead (open)

**Found by** the model tester of recorded histories.

**How it showed.** c0's clocks slewed forward at 83,333 ppm for 12 s while it was cut off or paused. Afterwards a0's versions [led the true time](bug-36-version-clock-lead.md) by 0.9 s. The tester did not look for wrong answers.

**Cause,** by reading: `WallClockQuorum` deducts only a gain that it measures against a majority, and at most 20 ms at once. The peers follow c0's first packet.

**No fix was built.** A later deduction would step the version clock back. Slowing every isolated node's clock by a twelfth would break the rate by which clients extrapolate `BEFORE`.

**Test.** `ClockKnownIssuesTest.slewOfAnIsolatedNodeMovesTheVersions` is the expected failure.
