# Bug 1661: with a voter down, updates that changed nothing starved `IFVERSION`

**Found by** a model that tested the fix of [bug 1503](bug-1503-unchanged-update-orders-nothing.md), on real processes. That fix had caused it.

**How it showed.** One voter was dead, and eight clients polled a held lock with `SET NX`. A loop of `CGET` and `IFVERSION` got `CONFLICT` 30 of 30 times, although nothing changed the value.

**Cause.** While a voter is silent, each batch that changes nothing stores a rewrite. The version then rises faster than a read and an update take.

**Options.** One rewrite per key and outage would suffice if the dead voter's versions had a bound. For that, its peers would have to stop reserving clocks for it, and tell each other where they stopped. That changes the order of writes, and was not built.

**The first fix** let `IFVERSION` hold for every version since the last change of the value. That broke a promise ([bug 2402](bug-2402-ifversion-accepts-an-earlier-version.md)), and left missing keys starved.

**Fix.** If an `IFVERSION` meets a recent rewrite of the value that its client has read, the sequencer defers the key's updates that change nothing, for 150 ms plus four round trips (`RewritePauses`). The rewrites in flight end, and a later attempt of the client finds a stable version.
An equal time without a pause follows, so a client that repeats an old version starves nobody. An update is not deferred for over half of its time, nor near its key's deadline.

**Cost.** In that pause, the polls of the key take up to 0.43 s longer at a round trip of 70 ms, and so do the replies behind them on a shared connection. The compare-and-set needs a few attempts: in virtual time, it succeeded after 0.17 to 0.74 s in seven of the test's cases, and within 1 s in all.

**Tests.** `UnchangedUpdateOrderTest.compareAndSetSucceedsBesidePollsWhileAVoterIsDown`, whose eight cases all fail without the pause.

## What stays

A model that tested this fix on real processes found its limit (bug 2380). With 10 to 40% steal time, a poll took 400 to 700 ms, and a compare-and-set needed up to 17 attempts at round trips of 12 to 70 ms, and up to 21 at 100 to 140 ms. One had no success in 14 s. Release 0.3.0 and the first fix always needed one. On a quiet host it needed 1 to 4 attempts at the short round trips, and still up to 21 at the long ones.

By reading, the rewrites in flight then outlast the pause, which depends only on the round trips. A pause that starts at their end was not tried. `knownIssueSlowRewritesOutlastThePauseForACompareAndSet` is the expected failure. In virtual time at a round trip of 70 ms, a flush of 20 ms at one voter already suffices to fail every attempt for a second.

**Bug 2381, which the pause caused.** The same model found that at round trips of 100 to 140 ms, 29 of 300 polls and 20 of 307 got `UNKNOWN`, against none of 343 without the `IFVERSION` client.
By reading, `RewritePauses.tryDeferAttempt` leaves a poll half of its time, but it needs 520 to 650 ms of its second there. Deferring only if the rest covers a rewrite was not tried.
`knownIssuePollsBesideACompareAndSetGetUnknownAtLongRoundTrips` is the expected failure. The pause stays, since without it `IFVERSION` starves at any round trip.
