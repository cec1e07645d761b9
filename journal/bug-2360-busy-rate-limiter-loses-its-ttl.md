# Bug 2360: a busy rate limiter loses its TTL (open)

**Found by** a model that tested the fix of [bug 2322](bug-2322-rate-limiter-loses-its-ttl.md). It is a gap in that fix and in the one of [bug 903](bug-903-renewal-before-deadline-loses-key.md).

**How it showed.** One user sent 10 requests a second, each `SET key 0 EX 60 NX` and then `INCR key`. Without a fault, the key was left without a TTL in 40 of 50 windows on a shared connection, and in 6 of 50 on separate ones. None was lost if the requests did not overlap.
The history is linearizable, and Redis has the same race, but only for the time between the two commands.

**Cause.** The sequencer defers only a `SET NX` that ends a group which changes nothing. On a shared connection it joins another caller's `INCR`, and gets nil. A busy key also makes both commands slower than the window assumes.

**A failed attempt.** Deferring every group that starts with such a `SET NX`, even one that changes the row, still lost 20 of 20 TTLs in virtual time, as many as without it.

| Rejected by reasoning | Why |
| --- | --- |
| Defer every group that contains one | An `INCR` before it in the group would then create the key without a TTL. |
| A wider window | Each command can wait for a whole group before its own. The wait and a repetition then exceed the deadline of 1 s. |
| Give the `INCR` the TTL of a recently refused `SET NX` | `INCR` of a missing key must create no TTL, and a new sequencer would not know it. |

The docs now recommend `INCR` and then `EXPIRE key 60 NX`, which lost none of 20.

**Test.** `BusyRateLimiterTest` has the expected failure, and checks the recommended commands.
