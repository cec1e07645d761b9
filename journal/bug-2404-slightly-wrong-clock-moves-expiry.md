# Bug 2404: after a restart, a slightly wrong wall clock moved every expiry

**Found by** a model, in virtual time, while it tried to show the remainder of [bug 1911](bug-1911-keys-expire-early-after-a-restart.md). That was thought to need unmeasured links, but both cases below persist with measured ones. No real clock was stepped.

| At round trips of 100 to 140 ms | Effect |
|---|---|
| The sequencer restarts, and its wall clock leads by 45 ms. | All three voters found keys missing 24 to 43 ms early. |
| All voters restart, and the central one's wall clock lags by 45 ms. | That voter returned values 41 ms after their deadline. |

**Cause.** A packet cannot contradict an error below the link's delay, so a new process took its own wall clock for the majority's.
With a leading clock, it saw the shard's time as lagging, and stored that lag in each final row. With a lagging one, nothing told its reads that the deadline might have passed.

**Fix.**

1. While the wall clocks seem to agree, a lag of the shard's time counts only if the bounds of the peers' clocks prove it (`DeadlineClock.followsShardTime`). A real lag within those bounds makes reads wait, and expires nothing early.
2. A read returns no value once the *upper* bound of the majority's time has passed its deadline (`DeadlineClock.mayHavePassed`). A stall inflates that bound, so a link whose offset is suspended keeps the estimate.

**Wrong turns.** The middle of the bounds, instead of the upper one, left a late value under jitter. Correcting the clock once, at a link's first measurement, missed voters that start together.

**Checked** at each voter with errors of up to 65 ms either way, without a restart, with one and with three, with and without jitter: no read was wrong by over 3 ms. Beside a dead voter, that showed [bug 2405](bug-2405-two-voters-follow-a-lagging-clock.md).

**Cost.** With correct clocks and measured links, none: the last read of a value is 3 ms before the deadline, as before. Until a new process has measured its links, its reads wait from one link's delay before the deadline.

**Test.** `ExpiryInstantTest.restartBesideASlightlyWrongWallClockMovesNoDeadline`. All eight cases failed without the fix.
