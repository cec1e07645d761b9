# Bug 225: an isolated node's slew moves the shard's versions ahead

**Found by** the model tester of recorded histories.

**How it showed.** c0's clocks slewed forward at 83,333 ppm for 12 s while it was cut off or paused. Afterwards a0's versions [led the true time](bug-36-version-clock-lead.md) by 0.9 s. The tester did not look for wrong answers.

**Cause,** by reading: `WallClockQuorum` deducts only a gain that it measures against a majority, and at most 20 ms at once. The peers follow c0's first packet.

**Tried:** a node that hears no majority, or was paused for over 100 ms, takes a thirteenth of that time out of its version clock. In the simulation the lead fell to 0.
But after a cut of all links for 12 s, without any clock fault, the shard lagged by 904 ms, which it slews away in 30 minutes. Clients extrapolate `BEFORE` at the true rate,
so by reasoning a write that got `UNKNOWN` could then replace a later one. That is worse than a lead, and the change was undone.

Stepping forward to the majority's wall time on the return was not tried. It would not restore a shard that already leads, nor the rate during the cut.
Deducting the gain only after the return would step the version clock back, since the peers follow the node's first packet.

**Fix.** The version clock now runs on the [interval clock](interval-clock.md), which NTP does not slew, so there is no gain to deduct.

**Test.** `VersionClockTest.slewOfAnIsolatedNodeMovesNoVersion` fails at e6180f52.
