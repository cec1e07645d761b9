# Bug 2300: a grouped `PTTL` reports no deadline (fixed)

**Found by** a model that checked recorded histories. It came with the fix of [bug 1549](bug-1549-read-ends-update-group.md), so no release had it.

**How it showed.** A `PTTL` between two updates of its key returned -1, although the key had a deadline. That took an absolute deadline within 2 ms of the evaluation, and a shard's time that lagged by 1 to 20 ms: 19 of 20 pipelines after a small step of the wall clocks.

**Cause.** Such a key still lives, but its TTL by the wall clock is 0 or negative. In the sequencer's reply, 0 and -1 both stood for no deadline.

**Fix.** `UpdateEvaluator` reports at least 1 ms for a live key with a deadline. All 20 pipelines of the tester's script were then right.

**Test.** `UpdateEvaluatorTest.readOfAKeyWhoseDeadlineIsNotReachedYetHasAPositiveTtl`.
