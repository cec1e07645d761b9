# Bug 1150: the near cache of 0.2.0 returns an expired key

**Found by** a tester (a model), with the client of 0.2.0 against nodes of 0.3.0.

**Cause.** A lease lists the keys whose rows changed, and an expiry changes no row until its tombstone is written. The new client drops a row before its deadline. The earlier one is told no deadlines, so its hits continued until the tombstone arrived.

**Fix.** At feature level 2, which deadlines need, a `LEASE` without `MAXVALUE` gets a duration of 0. The earlier client then sends every read to a node.

| Other option | Why not |
| --- | --- |
| End the connection's renewals once it has read a row with a deadline | The lease before that read still runs for up to 14 ms. |
| Refuse such a row as `FORWARDING_REQUIRED`, so that the client reads it again without caching it | It would keep the hits of other keys, for a second round trip. Not built. |

**Bug 1725,** which a model found by reading. At level 1 such a client still got leases, and one of those could span the rise to level 2 and the deadline of a key that was written just then. No run showed that.
A `LEASE` without `MAXVALUE` now gets 0 at every level. That costs a client of 0.2.0 its hits on nodes of this release before the finalization too. The case of level 1 in `LeaseCommandTest` failed without the fix.

**Test.** `LeaseCommandTest`. `testing/reproductions/previous_near_cache_returns_expired_key.py` shows it end to end, and needs the jars of 0.2.0.
