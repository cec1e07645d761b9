# Routing around a slow node (bug 505)

## Problem

A voter with half a core failed 16 to 30% of its region's reads beside healthy peers. It answered probes, so nothing moved its requests. Plain reads waited for a paused voter even beside a read replica.

`SlowNodeRun` measures this on virtual time, with the real servers and client: 1,000 reads/s and 200 writes/s from one region, round trips of 12, 70 and 62 ms, and a fault of 8 s in a window of 10.
Code takes no time there, so starvation is a process that runs for 1 ms between pauses of 4 to 40 ms. A backlog is a replica thread that does so between pauses of 150 to 240 ms, while probes are answered.

## Decisions

| Question | Options, by reasoning | Choice |
| --- | --- | --- |
| When do requests leave a region? | A latency threshold also fires for a saturated client, for an overloaded cluster and under `ack_hold=off`, and then spreads the load. A node's own report misses a backlog in its sockets. | A hedge that started later and still won. Only the copy can cause that. |
| When is a read hedged? | After a round trip plus 10 ms, a hedge wins only against twice the round trip. A node at 100 ms would have kept its reads. | After 8 ms, within the same budget of 2%. Quorum reads and scans keep the round trip on top. |
| How do reads return? | A starved node without load answers samples at once, so each return would repeat the outage. Moving a growing share makes that share wait. | A growing share goes to both regions. It costs up to twice the requests for 1.5 s, and also warms the node's code and cache. |
| A slow disk | `DEGRADED` would send reads across a link, although they need no flush. Refusing writes one by one fails those of a hot key, since a later one overtakes them. | A third state, `SLOW_WRITES`. Earlier releases read it as `READY`. |
| Plain reads at a read replica | Due times already order them over all copies, so the detour through the voter was left over. `CGET` can be an estimate, so it keeps the detour. | `GET`, `MGET`, `EXISTS`, `STRLEN` and `TYPE` use any copy. |
| The token of a forwarded plain read | A read replica waits a link delay for a fresh token. Dropping the token would make a connection's order depend on clocks. | The token as of 125 to 375 ms earlier. An answer below a version that the thread has seen since is read again with the whole token. |
| A saturated client's near cache | Its leases arrive expired, so every read became a request. A second connection for leases would lose their order with the rows. | A lease covers every call that began before it was requested. Misses that queued for 4 ms wait for one request, and try the cache again. |
| A saturated client's hedges | A timer that fires 2 ms late shows that the thread is the delay. | Such a local hedge is postponed. |

The failure detector's longer timeouts for a backlogged or often suspected node stay. They keep a backlog from being copied, and no longer keep requests at the node.

## On virtual time

Read p99 in ms, seed 1, with the faulty voter in the reader's region. Each row names the change that acts on it; only the last but one was also measured with all the other changes in place.

| Reads | Fault | Before | After | Change |
| --- | --- | --- | --- | --- |
| Plain, at the read replica in `a` | Repeated pauses; a freeze | 233; 261 | 0.5; 0.5 | It answers them itself. |
| Plain, forwarded, with a read replica in `a` | Starvation; repeated pauses; a freeze | 36; 220; 253 | 0.8; 0.7; 0.8 | The choice of a local copy, with aged tokens |
| Plain, forwarded, without one | A freeze in `a`; in `c` | 43; 89 | 12.7; 62.6 | Aged tokens |
| Java client, without one | A backlog in `a`; in `c` | 360; 206 | 12.4; 62.4 | Leaving the region |
| Plain, forwarded, with one in `a` | A backlog | 23 | 2.2 | Due times do not count on a voter that paused in the last 2 s. |
| Java client's failed writes, of 2,000 | A slow disk in `c` | 195 | 0 | `SLOW_WRITES` |

A client whose I/O thread ran every 30 ms had no cache hit and 387 hedges in 12,000 reads. It then had 80% hits and 25 hedges. Its p99 rose from 84 to 88 ms.

## On real processes

`scenarios/slow-voter.yaml` on seven cores, scaled to 43,000 items/s and 2,000 writes/s. `c0` had a core of its own, which it shared with four busy loops while starved. Region `c`'s read p99 per 10 s, in ms, from one run each:

| | Starved | Repeated pauses | Frozen | Slow disk | Killed and restarted | Failed writes |
| --- | --- | --- | --- | --- | --- | --- |
| Java client, no read replica: before | 132 | 66 | 82 | 7 | 80 | 537 |
| After | 93 | 66 | 84 | 2 | 93 | 100, all at the freeze |
| Shared connection to the read replica: before | 4,623 requests failed | 295 | 228 | 324 | 193 | |
| After | 35 | 6 | 7 | 5 | 6 | 91, all at the freeze |

No other read failed. The third row had 1.5 times the rates, one busy loop, and forwarded writes, so it compares only roughly.

## What still misses

- **A failover over the link of 62 ms** misses its limit of 72 ms at 0.1% loss, [as before](client-failover.md#duplicates-on-a-lossy-link).
- **A voter's waking** after 8 s raised every region's p99 to 20 to 150 ms for one second, in four of the five runs with read replicas, before and after. The simulation shows nothing, so CPU time is the likely cause: the peers resend 8 s of their streams, and six nodes and the link emulator shared the cores. It was not profiled.
- [Bug 850](bug-850-backlogged-voter-delays-plain-reads.md), which may also explain the 35 ms above.
- **A whole cold cluster** has no better copy. `scenarios/cold-start.yaml` at 140,000 reads/s on seven cores gave 541 ms in its first window, and was under 10 ms after 3 s. A new client on the same, now warm, nodes gave 104 ms. So both sides matter.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| The client needed a second to leave a starved node because suspicions did not count. | Counting them changed nothing for the client. The other region answered its first hedges by quorum, until it had confirmed the connection's clock. Unused hedge budget now sends it a read twice a second. |
| A read replica can always answer plain reads. | One that hears too few voters failed them all, where its voter used to answer. It now passes them on. |
| Stock clients can send the benchmark's writes to the read replica too. | Most timed out even without a fault, probably since a connection's forwarded `CSET`s of one key run in turn. The scenarios write through the Java client. |
