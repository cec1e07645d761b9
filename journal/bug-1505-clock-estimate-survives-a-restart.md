# Bug 1505: a write with `UNKNOWN` replaced a later one after the voters' restart

**Found by** a model that checked recorded histories, on real processes. Seed 50044989 of [bug 1384](bug-1384-open-seeds.md) had shown the same with the Java client.

**How it showed.** The shard's time led the wall clocks, and its only voter restarted. A distant node then forwarded a write with little time left, and reported `UNKNOWN`. Another client's later write was acknowledged, and the key ended with the first, in 2 to 7 of 8 rounds.

**Cause.** A sender converts a write's expiry to a `BEFORE` with a lower bound of the shard's clock (`WriteFence`). A delayed probe reply must not lower that bound, so the old estimate was kept up to the reply's *upper* bound: its clock plus the round trip.
An outage of all voters loses the shard's lead. The estimate then ended up too high by the probe's one-way delay, and decayed by only 1,000 ppm. So the write could still be stamped after `UNKNOWN`.

**Fix.** There are two cases.

- A reply that contradicts the estimate replaces it with the reply's own clock.
- A loss of less than a round trip contradicts nothing. So a voter's first serving reply on a connection, or after `LOADING`, also replaces the estimate. That includes a degraded reply, which was otherwise ignored for 2 s after a healthy one.

**Rejected, by reasoning.** Dropping every estimate that is older than the second that a restart takes needs no knowledge of connections. But an idle client's probes are a second apart, so each delayed reply would shorten the lifetime of its next writes.

**Cost.** After a far voter's first reply, the estimate lags by that link's one-way delay until the next reply of a near voter. Attempts expire that much earlier meanwhile; a lagging estimate causes refusals, never a wrong order.

**Tests.** `WriteFenceTest.slowReplyThatShowsALossOfTimeLeavesALowerBound` and `ShardRouterTest.firstReplyOfARestartedVoterReplacesTheClockEstimate`.
