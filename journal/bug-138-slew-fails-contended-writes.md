# Bug 138: a fast slew makes contended writes get `UNKNOWN` (open)

**Found by** the model tester of the clock fixes. It came with the fix of [bug 10](bug-10-stopped-clock-without-clock-option.md), which lost writes.

**How it showed.** Eighteen connections wrote one key while a clock slewed by 83,333 ppm. At each slew's start, 4 to 6 writes got `UNKNOWN`. None did at 5,000 ppm. No answer was wrong.

**Cause, from reading.** The node that falls behind stamps too low for the proof by clock. The changed offset voids the second proof, and a concurrent higher version the third.

**Fix.** None tried. To that node, the slew's start looks like a short stop of its clock, after which an `OK` could be false.

**Test.** `ClockKnownIssuesTest.slewFailsWritesOfAContendedKey`, as an expected failure.
