# Bug 251: a stale read after a cut, while the coordinator's clock slewed

**Found by** simulation seed 9114241. It was not shown on real processes.

**How it showed.** A coordinator's clock gained a twelfth, so it ended a hold of 200 ms early. A reader that was cut off waited, and returned the old row at confidence 1 just after the cut healed.

**Cause.** [Bug 31's](bug-31-unseen-slew.md) deduction from a promise also covers such a coordinator. It counted from the voter's newest packet, so a packet behind a gap in the stream cancelled it, although the watermark stayed old.
The first guess, that opposite slews exceeded the deduction, was wrong: they just fit.

**Fix.** The deduction counts from the applied watermark.

**Cost,** by reasoning. While a stream stalls, its promise ends earlier by up to a sixth of the stall.

**Test.** `ClockSlewTest.slewOfAnUnheardCoordinatorGivesNoStaleRead`.
