# Bug 1383: an isolated copy forgot the hold after a voter's start

**Found by** seed 50020953 at 6296feec, as `LINEARIZABILITY`. It also failed at 878016df.

**How it showed.** A voter restarted, and coordinated a write that was due 500 ms after its start. Another voter, cut off from it, got the row without a due time, and was then isolated.
It returned the row 30 ms early to a read without a token. A later read at a third voter returned the previous version. No acknowledged write was missed.

**Cause.** The fix of [bug 1327](bug-1327-silent-copy-forgets-the-hold.md) makes a copy without reports assume `max_hold_ms`, which was 20 in this seed. The hold after a start lasts 500 ms whatever that setting is.
By reasoning, the default of 400 left at most 100 ms.

**Wrong guesses.** The start's hold seemed not to be reported, and then to leave its window too soon. Printing each node's settle delay showed that it arrived, and fell from 469 to 20 ms after the isolation began.

**Fix.** Such a copy assumes the longer of the two.

**Cost.** Reasoned: at a copy that hears no peer, a read without a token waits up to 100 ms longer for a new row without a due time, and more if `max_hold_ms` is lower.

**Test.** `RecentVersionsTest.copyThatHearsNoPeerAssumesTheLongestHold`, which failed before the fix. The seed passes with it.
