# The main job with read replicas and near caches: a rehearsal

## Problem
[102 nodes](scale-102-nodes.md) had read p99 30 to 44 ms. Measurements without a store suggested 8 to 10 ms with 12 shards, a second copy per region, 16 client machines
per region and a near cache. **The rehearsal of that layout gave 17 to 24 ms, so the full size was not run.**

The machines were [as before](scale.md), with four cores. Region `c` was complete: 12 voters, 12 read replicas and 16 clients with 667,000 reads/s on 400 million keys.
`a` and `b` had only voters, so `c` sent all writes: 60,000 a second, which loads the nodes as at full size, or 20,000, which loads a client so. Every promise held in every run.

## One shard
Six nodes loaded 33.3 million rows in 142 s, with 9.9 GiB resident and at most 13.3 GiB of disk. Three clients with 42,000 reads/s each then had p99 12.5 / 8.2 / 7.7 ms, and
**write p50 102 / 89 / 97 ms**, where about 81 was expected. Twelve shards loaded in 359 s.

## The network check
Requests of 16 clients at 58% hits, for 15 s:

| check | p99 of the best, median and worst machine, ms | machines over 2% and 10% of steal time |
| --- | --- | --- |
| Before loading | 7.0, 8.5, 12.5 | 28 and 7 of 40 |
| Before run 5; one responder had 1.6 cores of steal | 10.9, 12.4, 15.4 | 26 and 4 |
| Seconds after run 6 (seven clients), and after run 7 | 67, 124, 208 and 81, 126, 295 | |
| 80 s after run 7 | 7.8, 9.1, 15.1 | 24 and 10 |
| 20 candidates for run 8 | 7.6, 8.2, 11.8 | 23 and 4 of 44 |

The rule for rejection was first 2% of steal time. That rejected most machines, so it became 10% before run 1. It was applied only before run 8: eight client machines of 26 were rejected, and the two with
the next most steal were left over. Nodes over the limit stayed, since they held the catalog. It did not help, because steal moves: one machine had 0.01, 0.04, 0.55 and 0.03 cores within 25 minutes.
The slow checks began while the load processes were freeing their heaps; that this was the cause is a guess.

## Runs
Runs 1 to 7 had the nodes of d1d9acb. Runs 8 to 11 had c1b1a7e with poll pacing, **without deferred write replies, and with the near cache on Caffeine**; both have changed since.

| run | writes/s | seconds after a warm-up of | read p50 / p99, ms | p99 by machine | hits |
| --- | --- | --- | --- | --- | --- |
| 1, right after loading | 60,000 | 40, 30 | 3.0 / 19 | 9.3 to 29 | 47% |
| 2, ten variants, a heap of 4 GiB | 60,000 | 50, 25 | 3.3 / 22 to 97 | 12 to 187 | 46% |
| 3, eleven variants | 20,000 | 88, 25 | 2.4 / 14 to 27 | 8.8 to 50 | 51% |
| 4, nine variants of scheduling | 20,000 | 72, 25 | p99 16 to 49 | 9 to 75 | 52% |
| 5, no near cache | 20,000 | 30, 50 | 4.9 / 17 | 8.8 to 21 | |
| 6, five variants, nine clients with 8 cores | 20,000 | 50, 45 | 1.8 / 18 to 20 | 8 cores: 10 to 19; 4 cores: 13 to 34 | 50% |
| 7, twelve variants | 20,000 | 168, 40 | p99 17 to 23 | 8.2 to 37 | 53% |
| **8, ten minutes** (seed 2) | 60,000 | 600, 90 | **3.1 / 24** | 15 to 38 | 48% |
| 9, faults (seed 3) | 60,000 | 350, 60 | 3.0 / 39 outside them, the sale included | | 47% |
| 10, no near cache, one voter lost | 60,000 | 30, 50 | 5.2 / 18 | 10 to 22 | |
| 11, twice the reads, one voter lost | 120,000 | 20, 50 | 30 / failed | 66 to failed | 18% |

In run 8, single reads had p99 23 ms, cache misses 28 and pages 39. Its windows had 16 to 30 ms until a voter was lost at 285 s, and 18 to 37 afterwards; 569 writes failed, and no read.
During runs 4, 5 and 8 to 11, other machines of the same pool ran simulations or tests, possibly on the same hosts.

Run 9's events, and run 11:

| Event | Read p99 per 10 s, ms | Failed reads |
| --- | --- | --- |
| A sale of 5,000 writes/s | 29 to 66; the sale key 31 to 97 | 0 |
| A busy voter frozen for 8 s | 55; its keys 83 | 0 |
| A voter killed in each region | 21 to 35 | 0 |
| A voter rebuilt, 33 million rows in 82 s | 16 to 23; its keys 21 to 91 | 0 |
| Another voter's machine lost | 770 | 4,954 requests, within 1.5 s |
| Twice the load | failed | 4.4%; the clients' I/O threads were up to 80% busy |

**The near cache lowered p50, and not p99.** With half of the reads missing, every connection still sends in every interval, so it saves no packet. It costs 0.2 to 0.4 cores of garbage collection, and
10 to 15 ms of write latency. Runs without read replicas were not made.

## The tail follows the client's host
Each client machine in runs 1 to 5 and 7, by how late the generator's sleeping thread woke:

| send delay p99, ms | samples | read p99: lowest, median, highest |
| --- | --- | --- |
| under 1 | 18 | 8.2, 10.1, 12.4 |
| 1 to 1.5 | 24 | 9.7, 12.7, 17.9 |
| 1.5 to 2 | 18 | 11.6, 15.4, 22.3 |
| over 2 | 36 | 15.0, 21.3, 187 |

All ran the same work. A client machine had 2 to 2.7 of its 4 cores busy: the tunnel 1.0, the I/O thread 0.5, the generator and checker 0.5. The hosts do not explain everything: on a slow one, the check had 12 to 15 ms and Currant 20 to 38.
In run 8 even clients with little steal had 15 ms, and the hosts charged the busiest nodes 80 to 86% of their cores.

## Variants that gained nothing
5dbe4a2 has the code. All clients changed variant together every 2 s, so that each met the same noise. Run 7, seven turns each:

| variant | packets/s into a client | p99, geometric mean over machines | p99 of all reads |
| --- | --- | --- | --- |
| Unchanged | 7,760 | 14.0 | 19.8 |
| A. A standing delay under 8 ms does not lengthen the interval | 7,700 | 13.5 | 17.2 |
| B. Hedge 2 ms later, and all sent reads at once | 6,840 | 13.7 | 18.3 |
| C. Probe after 10 ms of silence instead of 2 | 7,420 | 14.3 | 18.8 |
| D. Send every 3.1 ms | 6,240 | 14.2 | 18.7 |
| E. Choose the copy by a slower mean | 7,490 | 13.8 | 18.2 |
| A to D | 5,400 | 13.9 | 18.3 |
| A to E | 5,550 | 16.7 | 22.9 |
| A to E, and F: hedge only once a later read of any shard is answered | 5,670 | 13.3 | 18.0 |
| B to F | 5,620 | 12.8 | 18.4 |
| A to F, polling every 0.5 ms; the same, sending every 4.2 ms | 5,570; 5,370 | 13.5; 13.8 | 17.8; 17.7 |

The differences are within the noise, so the client is unchanged. F is the one to try again. The wrong guesses were that the congestion rule fed itself (A), and that packets set the tail:
in run 3, 3,200 a second without any hedge gave the median machine 11.4 ms, against 12.7 unchanged. No gain either from `SCHED_IDLE` for the collector, compiler and checker, from idle polling of 50 or 200 µs on clients or nodes,
from pinning threads, or from a spinning I/O thread (median machine 13.7 to 17.4 ms in run 4; its control had 19.6, spoiled by the first seconds).

## Open problems
- **Reads failed when a voter's machine was lost** in run 9: 4,954 requests in 1.5 s, although its read replica was up. The errors still called the voter serving, so it probably slowed down
  before it died. Hedges have a budget, and a read that is denied one is not offered to the other copy again. This is not confirmed.
- **A frozen voter raised other keys' p99 to 55 ms**, and the sale key had 64 ms at 86% hits, with 204 ms for its misses. Neither cause is known.
- **Lapsed leases amplify overload.** Once replies take longer than a lease, hits stop. In run 11 the slowest clients had 2% hits, so twice the reads became four times the requests. The nodes' limit was not found.
- **Two voters' machines were lost**, like two in the earlier attempts. The hosts held 99% of the nodes' memory, page cache included, with 10 of 16 GiB resident.
- A cold load process fails tens of thousands of reads in its first seconds, and its compiler is busy for over a minute. In run 7, p99 fell from 30 to 12 ms over three minutes; run 8 had no such trend.

[A trace](tail-latency.md) later found most of the causes.
