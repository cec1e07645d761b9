# Bug 827: a refused write was answered long after its deadline

**Found by** about one in 1,000 runs with servers, such as seed 82002036 at be867723, which has no fault at that time. **Fixed.**

**How it showed.** A write with `DEADLINE 2` got `UNAVAILABLE` after 194 ms.

**Cause.** A write that the replica has refused returns to its key's lane, and waits there for the outcomes of the later writes that had started beside it. Only a tagged `LOCAL` write had a timer for that wait. `CLOCK`, which the first reports had in common, plays no part.

**Fix.** Every refused write with an explicit deadline has the timer. The default deadline starts only once the lane admits the write, so it needs none.

**Test.** `RequestFaultTest.refusedWriteKeepsItsDeadlineBeforeALaterWriteOfItsKey`.
