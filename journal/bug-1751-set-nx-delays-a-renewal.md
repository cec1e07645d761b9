# Bug 1751: a contender's `SET NX` delayed a lock's renewal

**Found by** the tester of [the new expiry](expiry-design.md), a model, before any release had it. **Fixed**, except for locks with integer values behind a forwarding node or a Java client.

**How it showed.** A holder's renewal that shared its connection with a contender lost the lock, although it was sent 230 ms early: 6 of 6 trials, and none on separate connections. The history is linearizable.

**Cause.** Every `SET NX` that found a key near its deadline waited for that deadline, and the later commands of its connection on that key waited behind it.

**Fix.** That wait serves only a counter, whose `INCR` would otherwise recreate it without a TTL. It now applies only if the command has a TTL, and its value and the key's are integers (`NearDeadlines.restartsCounter`).
No `INCR` can follow another value, so that costs nothing, and locks with random tokens no longer wait.

**A failed attempt.** The first fix also exempted equal integers, for locks with the constant 1. But a rate limiter that starts with `SET key 1 EX 60 NX` has the same row after one request, and a tester saw it lose its TTL in up to 4 of 15 tries.
That blocks its user for good, so the counter has priority. `rateLimiterKeepsItsTtlAtAnyTimeBeforeTheDeadline` has that case now.

**A renewal ends the wait.** A lock whose value is 1 or a process id still looks like a counter. So when an update that can change the key's deadline enters the connection's `KeyLane`, the coordinator withdraws the deferred attempt, which has applied nothing (`DeferredCreations`).
The lane then sends both as one group, in their order, and that is not deferred. The group either renews the key or finds it missing, so a counter keeps a TTL. `EXPIRE NX`, `INCR` and further `SET NX`s end no wait.
The first version missed a renewal by a plain `SET`, for which a model tester lost 40 of 40 locks (bug 2363). With that added, its script lost 16 and 17 of 40 on two starved cores, where its control without integers lost 5. The withdrawal takes time, so slow nodes still lose such a lock; that was not run on idle cores.
The coordinator looks for such attempts in its polls, so by reasoning the renewal loses up to one heartbeat interval.

**Test.** `DeferredCreationTest.renewalKeepsTheLock`, whose cases on one connection fail without these fixes, and `testing/reproductions/deferred_set_nx_blocks_renewal.py` on real processes. With the values 17 and 18, that script kept 6 of 6 locks.

## What stays

A renewal that waits in a forwarding node or in the Java client is unknown to the coordinator. `DeferredCreationTest` has the first as an expected failure. A renewal whose `DEADLINE` differs by over half cannot join the group, so the `SET NX` is deferred again: 39 of 40 locks in that tester's run. It also lost 8 of 40 in a denser run with several kinds of update, which was not traced. All verdicts are by reading.

| Option | Verdict |
| --- | --- |
| Withdraw a forwarded update too | It needs a new command between nodes, and from the Java client. The sender must also learn that no earlier repetition has applied before it forms another group. |
| End the wait when any command queues behind it | Callers that share a connection would end each other's waits, so a rate limiter would lose its TTL again. |
| Let the renewal overtake | Breaks a connection's order of commands. |
| Never wait, and apply an `INCR` to a row whose deadline is final | It is safe only if the sequencer's clock is before the deadline once the grants have arrived. That leaves the client one hold, which the wait for lower writes of a busy key uses up. |
