# Bug 2405: two voters follow a lagging wall clock (open)

**Found by** a model, in virtual time, while it checked the fix of [bug 2404](bug-2404-slightly-wrong-clock-moves-expiry.md).

**How it showed.** One voter was down, and another's wall clock lagged. After 20 s, both returned a value up to 8 ms after its deadline.

In another script, all wall clocks stepped back by a second while a voter was down, and one of the other two then led by 56 ms. They took the clock that was nearer to their earlier time, and a key expired 54 ms early. That case has no test.

**Cause.** The shard's time slews at 500 ppm toward the time that a majority of the wall clocks has reached. Of two clocks, that is the lower one, and keys expire by the shard's time.

**Why it stays.** The two voters have the same input if the *higher* clock is the wrong one, and their oscillators run fast. They could stop slewing while their clocks disagree, which would leave only the oscillators' drift, up to half as much.
That changes the clock of every version and token in each outage, and was not tried.

**Test.** `ExpiryInstantTest.knownIssueTwoVotersFollowALaggingWallClock`.
