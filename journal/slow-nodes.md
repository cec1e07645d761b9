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
