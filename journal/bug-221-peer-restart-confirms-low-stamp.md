# Bug 221: a peer's restart confirmed a low stamp

**Found by** the model tester of the clock fixes.

**How it showed.** c0 was suspended with its clocks for 170 ms. Meanwhile a0 acknowledged a write and was cut off, and b0 was killed. c0's next write of the key got `OK` once b0 had restarted, and was lost, in 3 of 3 trials. Now 3 of 3 get `UNKNOWN`.

**Cause.** The restarted b0 took its shard time from c0's lagging clocks, and c0 extrapolated that time back to the stamp.

**Fix and cost.** Those of [bug 220](bug-220-slew-confirms-low-stamp.md). A new incarnation's packets count as a gap until it votes.

**Test.** `VersionOrderTest.restartOfAPeerDoesNotConfirmALowStamp`
