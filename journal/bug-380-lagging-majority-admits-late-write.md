# Bug 380: two lagging wall clocks made the correct node accept a late write (fixed in part)

**Found by** a model, by reading the fix of [bug 219](bug-219-leading-wall-clock-refuses-writes.md), which caused it. Shown on real processes.

**How it showed.** The wall clocks of a0 and b0 lagged by 30 s. c0 accepted a connection's first write 3 s after its `CLOCK`, with a deadline of 1 s, and it replaced a later acknowledged write. With correct clocks it was refused.

**Cause.** c0 took the majority's lag for its own lead, and deducted it from the write's age.

**Fix.** A `CLOCK` that is over half the deadline ahead of the majority's time contradicts that majority. The node then deducts no lead.

**What remains.** A write that is late by the majority's lag, within half its deadline, is accepted. The node gets the same input if its own clock leads by as much and the write is timely, so only the refusals of bug 219 would prevent it.
That fix was kept: its bug needs one wrong clock, while this needs two, and the two lagging nodes accept such a write with or without it.

**Test.** `KnownIssuesEndToEndTest` runs `reproductions/late_write_beside_lagging_wall_clock.py`, and expects it to fail with `--matching-lag`.

**Cost.** By reasoning, a node whose wall clock leads again refuses the first writes of a client whose clock leads by over half the deadline, and by less than the node's.
