# Bug 360: a write lost to an `UNKNOWN` one that was not flushed yet

**Found by** a model's review of [bug 220's second fix](bug-220-slew-confirms-low-stamp.md), and shown by a scripted simulation. Not run on real processes.

**How it showed.** Slower links hid a suspend of c for 100 ms. Meanwhile a write at a, whose disk was slow, got `UNKNOWN`. The next write, at c, got `OK`, and was replaced when a's flush ended.

**Cause.** The streams proved the stamp, but a write enters its coordinator's stream only after the flush. Comparing the watermark's clock with the answered stamp did not help, since that clock passes the stamp when the flush starts.

**Fix.** Where every peer must give a proof, a stream counts only with that peer's vote for the write, which follows the earlier flush.

**Test.** `SilentVoterTest.writeAfterAHiddenStopDoesNotLoseToAnUnflushedOne`

**Cost.** Reasoned: a write whose echoes are over 50 ms late can wait for the slowest voter's flush.
