# Bug 200: an erased voter never got slots whose opening was pending

**Found by** `./currant simulate`, as seed 8023834 of [bug 185](bug-185-failing-seeds.md). Not shown on real processes.

**How it showed.** At 2 of 2, a destination voter rebooted just after a move, before it had logged `OPEN` as committed, and the other lost its disk. The shard never served again.

**Cause.** A disk accepts a peer's unopened copy only once it has begun that copy. Only the fetch from the source did so, and the member's role was already that of the next move. The erased voter needed the rows to vote, and `OPEN` needed its vote.

**Fix.** A fetch from a peer begins the copy of a pending opening too.

**Tests.** `PendingOpeningTest`. `RecordedScenarioTest` has the scenario, which now also passes without the fix.

**Cost.** None expected.
