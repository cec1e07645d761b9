# What separated the read tail from the network's

## Problem
[The rehearsal](scale-rehearsal.md) had read p99 17 to 24 ms on machines whose network check had 8 to 9, and none of its variants helped. [The full-size runs](scale-full-size.md) have the outcome of the changes below.

## Method
Three shards with 40 million items ran on twelve of the same four-core machines, with read replicas and four clients in `c`. Each client read 42,000 items/s.
A temporary build recorded each request's scheduled time, call, start on the I/O thread, send and completion, and the node's clock in each `LEASE` reply, which divides a round trip by direction.

The slowest 2% of the requests spent 0.4 ms in the generator, 0.7 waiting for the I/O thread, 1.1 waiting for their send, and **7.9 in the round trip**. So the first suspect, the client's collector, was wrong:
it ran for 2 s in 50. The trace showed four other causes.

| run | changes | read p99, ms | a `LEASE` round trip's p99.9, ms | misses from lapsed leases |
| --- | --- | --- | --- | --- |
| 1 | None (4e28e14) | 9.1 | 12 to 84, median 40 | 10 to 17% |
| 2, beside six connections of `check-network`, which had 7.7 to 9.2 | 1, 2 and the cache's table | 7.6 | | 14 to 20% |
| 3, with a sale of 5,000 writes/s; one client had 0.44 cores of steal | All | 9.0; the sale key 8.3 | 8 to 16 | 0.3 to 5% |
| 4, twice the load | All | 7.4 | | 0.2 to 1.1% |

## 1. Freed memory stalls a virtual machine's network
Every node stalled for 20 to 85 ms every 5.2 s, on the way in. A bare responder beside an idle node stalled too, but not on an empty machine. So the check ran beside a disturbance on the responders' machines:

| disturbance | request p99 of three or four clients, ms |
| --- | --- |
| None | 5.2 to 10.6 |
| 260 flushes a second; writing 40 MB/s | 5.5 to 9.0; 5.8 to 7.2 |
| One busy core; touching new memory | 7.2 to 10.0; 7.5 to 14.7 |
| **That memory, under 1 GiB, has just been freed** | **53 to 57** |

The first pass blamed the busy core, which ran next. These guests report free pages to their host, and no packet moves meanwhile: reports of 40 and 84 MiB coincided with stalls of 18 and 39 ms, while no core stalled.
They also reclaim cold page cache, which a load, a compaction or a repair scan fills. That explains the rehearsal's checks of over 100 ms after each run, and probably its nodes' full memory.

`direct_io` keeps the row files out of the page cache; the row cache holds those rows anyway. After a restart with it and an emptied page cache, a node reported 0.3 to 2.7 MiB/s, against about 16 before.
It is off by default, since a file system may refuse it and a small row cache needs the page cache. The guest's reclaim belongs to its provider, and was left alone.

## 2. Pacing ended in every stall
`IterationPacer` counted finished requests over 3.2 ms. A stall finishes none, so just then every request became a packet. Over 102 ms, hedges fell from 6-9% of the requests to 3-7%.
The 98th percentile did not move; p99.9 fell from 13-69 ms to 10-26.

## 3. A queue lengthened the send interval
At a standing delay of 4.2 ms the interval became 8.4, which with the round trip exceeds a lease. With up to 16 shards that rule is gone; with more, the unaligned rule already covered it.

## 4. Each stall changed the clients' copy
A row is renewed only by the node that sent it, and a mean over 16 ms moved within one stall. With a near cache the mean now spans 400 ms. Runs 3 and 4 had 3.2 s, which would leave a slow copy only after 2 s.

## Variants
All clients changed variant together every second. The 98th percentile of the requests that went to a node, for the four clients, in ms:

| run 2 | | another run, with all changes | |
| --- | --- | --- | --- |
| Unchanged | 9.5, 9.4, 6.9, 7.1 | Unchanged | **9.4, 7.3, 8.0, 7.8** |
| Change 3 | **6.9, 8.2, 6.0, 6.3** | Sending every 1 ms | 11.1, 7.8, 8.2, 8.8 |
| Without change 2 | 9.4, 10.0, 7.0, 6.7 | Idle polling for 0.2 ms | 9.9, 8.3, 9.0, 8.8 |
| The generator sleeps at least 0.4 ms | 7.9, 8.3, 7.1, 7.1 | For 1 ms | 18.6, 17.9, 17.6, 19.4 |
| No local hedges | 7.2, 8.3, 6.7, 6.6 | The process on the two cores without network interrupts | 11.5, 8.6, 8.9, 8.8 |
| Sending every 1 ms | 8.5, 8.8, 6.8, 6.4 | Generator and I/O thread on one core | 10.0, 8.0, 8.5, 8.5 |

Huge pages for the heap, on two of the clients, did not change their CPU time. Then at full size, with eight turns each on 48 clients; p99 of all reads:

| variant | all clients | their geometric mean | p99.9 |
| --- | --- | --- | --- |
| Unchanged | 12.2 | 11.2 | 21 |
| No local hedges | 14.0 | 13.5 | 41 |
| Hedge only once a later read is answered | 11.4 | 10.5 | 23 |
| A. The hedge delay may grow to 20 ms | 11.6 | 11.0 | 21 |
| A, and B: probe after 8 ms of silence | 11.8 | 11.0 | 22 |
| A, B, and **sending every 3.1 ms** | 10.2 | 9.7 | 15 |

Only the interval was kept, for 5 to 16 shards. It rests on this one run, in which the clients' collections were nearly simultaneous and so may have favored a variant.

## Fewer shards
The check had p99 5.6 to 8.3 ms with 8 connections (once 37) and 5.9 to 11.3 with 12, and was lower with 8 in eleven of twelve pairs. So the 288 cores became 8 shards of six-core nodes.

## A cold process
At the full rate from its first moment, one load process failed 6,600 items. The scenarios now raise the rate over the warm-up's first 20 s, as a load balancer would, and none fails.
The compiler took 0.38 cores in the first 10 s, and under 0.06 afterwards.

## The client's flow control
Hedging, the send interval and iteration pacing each have a measured gain, here or in [client-io.md](client-io.md). Only the rule of change 3 had none.
The bounds on memory, the bulk writer's two mechanisms and `ConnectPacer` were not measured again.
