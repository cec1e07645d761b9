# Bug 2322: a rate limiter loses its TTL without a near voter (fixed in part)

**Found by** a model that tested stock clients. It is a gap in the fix of [bug 903](bug-903-renewal-before-deadline-loses-key.md).

**How it showed.** With one voter down, a client awaited `SET key 0 EX 60 NX`, got nil, and sent `INCR`. The key then had no TTL, and no command had failed. That hit the requests sent 320 to 560 ms before the deadline: 21 and 18 of 98 trials.

**Cause.** The sequencer defers such a `SET NX` to the deadline if the client's `INCR` could come too late. Its window of 300 ms assumed a quorum that is 12 ms away. Without that voter, both updates take up to 330 ms each.
The dead voter is not needed: in virtual time, three healthy voters that are 70 ms apart lost the TTL too.

**Fix.** `NearDeadlines` adds four round trips to the nearest live quorum to the window. The command is deferred if one more update fits into its deadline, instead of two. The tester's script then lost 0 of 98 TTLs.

**A failed attempt.** Allowing one and a half such round trips for that update left no margin: at 110 ms, a deferred `SET NX` got `UNKNOWN`.

**Cost.** At round trips of 12, 70 and 62 ms, the window is 348 ms instead of 300. With a near voter down, it is up to 560 ms, and a deferred command takes up to 0.97 s. The commands behind it on its key wait as long, which also widens what stays of [bug 1751](bug-1751-set-nx-delays-a-renewal.md).

**Test.** `RateLimiterTest`. Seven of its cases failed without the fix.

## What stays

If an update takes about half a second, the wait and the repetition do not fit into the default deadline of 1 s. The command is then not deferred, since it would always fail. `RateLimiterTest` has that as an expected failure, at 110 ms.
Before the fix, the tester also lost 19 to 26 of about 95 TTLs in a reading region, whose longer hold the window does not count. With the fix, another tester lost 9 of 124 there, and 2 of 80 with the central voter down, on a busy machine. The docs therefore no longer promise that limiter; those of 0.3.0 did not mention it. A busy key has [bug 2360](bug-2360-busy-rate-limiter-loses-its-ttl.md).
`EXPIRE key seconds NX` after the `INCR` avoids the bug at any latency.
