# Bug 1661: with a voter down, updates that changed nothing starved `IFVERSION`

**Found by** a model that tested the fix of [bug 1503](bug-1503-unchanged-update-orders-nothing.md), on real processes. That fix had caused it.

**How it showed.** One voter was dead, and eight clients polled a held lock with `SET NX`. A loop of `CGET` and `IFVERSION` got `CONFLICT` 30 of 30 times, although nothing changed the value.

**Cause.** While a voter is silent, each batch that changes nothing stores a rewrite. The version then rises faster than a read and an update take.

**Options.** One rewrite per key and outage would suffice if the dead voter's versions had a bound. For that, its peers would have to stop reserving clocks for it, and tell each other where they stopped. That changes the order of writes, and was not built.

**The first fix** let `IFVERSION` hold for every version since the last change of the value. That broke a promise ([bug 2402](bug-2402-ifversion-accepts-an-earlier-version.md)), and left missing keys starved.

**Fix.** If an `IFVERSION` meets a recent rewrite of the value that its client has read, the sequencer defers the key's updates that change nothing, for 150 ms plus four round trips (`RewritePauses`). The rewrites in flight end, and the client's next attempt finds a stable version.
An equal time without a pause follows, so a client that repeats an old version starves nobody. An update is not deferred for over half of its time, nor near its key's deadline.

**Cost.** In that pause, the polls of the key take up to 0.43 s longer at a round trip of 70 ms, and so do the replies behind them on a shared connection. The compare-and-set needs a few attempts: in virtual time, it succeeded after 0.17 to 0.74 s in seven of the test's cases, and within 1 s in all.

**Tests.** `UnchangedUpdateOrderTest.compareAndSetSucceedsBesidePollsWhileAVoterIsDown`, whose eight cases all fail without the pause.
