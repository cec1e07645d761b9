# The near cache

## Problem

At full size read p99 was 30 to 44 ms, and a program without any store missed 10 ms on the same machines: every read needs a packet. The plan had a lease on each reply,
a renewal for the whole shard with a cursor in each request, a confirmed switch that turns the all-N rule off, and a minimum version in each read. Four parts came out simpler.

## Firm votes instead of a switch

The all-N rule acknowledges a write whatever the holds say, so it would break a lease. But it needs the leasing node's own vote. Each vote therefore carries a second time, its node's lease end,
which binds the coordinator even with all N votes. No coordinator has to confirm anything, and the rule still caps the hold, so the busy margin needs no new limit.
A far voter's firm time has passed before its vote arrives. What remains is the coordinator's own rule, visibility plus a lease, which is why a lease is 16 ms: the far region's writes may take 20 ms more than a round trip.

## One command instead of a lease on each reply

The first design gave each item of a reply its own lease and ring position. That touches the hottest code in the server, twice: for direct and for waiting reads.
A connection's commands run in order, so a `LEASE` just ahead of a read says the same: the row is at least as new as that snapshot. The read path is unchanged, and the lease on a reply and the renewal are one mechanism.

Two traps of the plan vanish with it. An estimated answer may be cached, because the lease proves it and the answer's path plays no part. And the cursor stays in the node's connection,
so it cannot reach another node, and several requests can be in flight without repeating hashes. The price: a new connection starts with no renewable row.

## Listing at installation

| listing | problem |
| --- | --- |
| When a key becomes pending | A row that is read while its key is pending must be marked as not renewable, which needs data on each item. |
| At installation, with the lease limited by the earliest gate | One stuck entry stops all hits. At W >= 3 there is always one, since an entry stays pending after the local vote. |
| **At installation, and early gates exclude their keys** | Chosen. A gate in the lease's second half shortens the lease instead, or a sale key would never be cached. |

At W >= 3 a key that is written all the time is excluded all the time; other keys are renewed.

## Sessions

Minimum versions are checked by the client and not sent: a too-old answer is requested again with the current token. That needs no new state in the node's waiting reads, and no option per key in a `CMGET`.
The records are per client, not per session, so a hit writes nothing: it compares one clock with its lease's.

Sharing tokens among sessions had a trap that the plan does not name. A node echoes the request's token, so one forged cookie would have entered the client's token and ended all hits for good.
Only the clocks above the session's own are shared.

Without a near cache or read replicas nothing is recorded. A node skips its own region's clock, so a token costs nothing there.

## Clocks

The simulation slews clocks by up to a twelfth, as NTP may. A fast node and a slow client stretch a lease by a sixth, so the node grants five sixths.
The wall clock check compares whole milliseconds strictly, which costs about one more.

## Measurements

All on 32 vCPUs of AMD EPYC. Unless a run had a machine of its own, it had 12 pinned cores beside other heavy work.

### The sale

`scenarios/sale-near-cache.yaml`. Every run had 100.0% hits on the sale key in each region and kept every promise. Steal is the cores that the host withheld.

| build | standard hits, % | its p99.9, worst region, ms | sale write p50 a / b / c, ms | server cores | steal |
| --- | --- | --- | --- | --- | --- |
| 3e3699f, Caffeine | 83.3 | 68 | 73.7 / 73.7 / 89.1 | 2.8 | 0.28 |
| the same; missed `read_p99_ms` | 83.3 | 85 | 71.7 / 72.2 / 87.6 | 2.5 | 0.03 |
| the same, `idle_heartbeat_ms=0` (no batching); missed it too | 83.3 | 82 | 66.6 / 68.1 / 84.0 | 3.6 | 0.05 |
| 3e3699f with the segmented table | 83.5 | 5.4 | 73.2 / 73.7 / 89.1 | 2.8 | 0.42 |
| d2b1930 | 83.6 | 4.5 | 71.2 / 72.2 / 88.1 | 2.5 | 0.14 |
| d2b1930 | 83.6 | 4.4 | 71.2 / 72.7 / 88.6 | 2.9 | 0.19 |
| d2b1930 | 83.5 | 4.5 | 72.2 / 73.2 / 89.1 | 3.0 | 0.46 |
| d2b1930, each renewal ended at its fill | 27.4 | 7.6 | 73.7 / 74.2 / **90.1** | 3.0 | 0.79 |

The lease alone serves the whole sale and 27% of the mix; renewal adds 56 points. The ceiling, for unlimited memory and rows that stay valid 15 ms past a write, is 83.5%
at a million keys, 40,000 reads/s per client, 3,600 writes/s and ages of 20 to 50 s.

The far region has under 2 ms of slack to its limit of 90. Batched heartbeats took 4 ms of it and save a core; we kept them. Two clusters side by side on six cores each, with 3.6 cores of steal,
missed it with 95 and 96 ms; their hits were 85% with renewal and 25% without.

No request of the table's runs failed after the warm-up. Before its end 0, 78 and 6,279 items failed at d2b1930, and 25,000 to 61,000 in the earlier builds; 72d2396 had 9,500 and 12,100.

Without caching clients, on the same traffic, standard write p50 was as follows. The later pairs had 100,000 keys.

| pair | now (the first at 691ffd2) | server cores | 72d2396 | server cores |
| --- | --- | --- | --- | --- |
| 1 | 53.0 / 57.1 / 71.2 | 3.6 | 51.7 / 55.8 / 70.1 | 3.9 |
| 2 | 53.2 / 57.1 / 71.7 | 3.3 | 51.5 / 55.6 / 70.1 | 4.5 |
| 3 | 54.5 / 58.4 / 72.7 | 3.6 | 51.7 / 55.8 / 70.1 | 5.1 |

An attempt to divide that difference ran 72d2396, 162a7a2 (leases, no batching) and 3e3699f at once, on four cores each. From `a` they had 52 to 62, 55 to 58 and 57 ms: too noisy to tell.
Batching costs more than the difference in the table above, and a node without such clients publishes no lease.

### Packets

A client of 41,700 reads/s and 300 shards sends each shard 140 reads/s, one key at a time. We gave one shard such rates with `page_size: 1` and 3% writes,
and counted the connection's `data_segs_out` in `ss -ti` for 20 s. Packets per second, without / with the cache, in one run each:

| reads/s | 20 keys | 20,000 keys |
| --- | --- | --- |
| 30 | 32 / 30 | 32 / 28 |
| 150 | 158 / 87 | 155 / 108 |
| 600 | 565 / 180 | 584 / 255 |

### Caffeine, replaced for the wrong reason and then for the right one

The first timing showed a p99 of 3 µs, and one hot key no faster on eight threads than on one. We blamed Caffeine's read buffer, and wrote a table with open addressing (3ab2a64). Nanoseconds, p50 / p99, on one thread:

| keys | collector | Caffeine | table |
| --- | --- | --- | --- |
| 1 | ZGC | 180 / 2,495 | 141 / 2,351 |
| 100,000 | ZGC | 831 / 3,375 | 823 / 2,223 |
| 1,000,000 | ZGC | 1,207 / 3,391 | 1,143 / 3,119 |
| 1 | G1, pre-touched heap | 161 / 261 | 161 / 281 |
| 100,000 | the same | 843 / 1,599 | 703 / 1,735 |
| 100,000 | the same, huge pages | 811 / 1,599 | 683 / 1,407 |

The guess was wrong. The p99 went with the untouched heap, the median follows the CPU's cache misses, and a hot key on eight threads gave 11 to 22 million hits/s with either. So Caffeine came back (de70e97).

Then two sale runs missed the read limit. In the run with a time series, all three clients stalled for 100 ms within half a second of each other, 21 s after their start, while no node lagged.
By then each held about 200,000 rows, and a `ConcurrentHashMap` doubles at 196,608, on the thread that inserts: the I/O thread. We inferred this from the timing and took no profile.
A benchmark of hits cannot see it. Presizing would take the whole table and Caffeine's sketch at once, for the smallest possible rows; we did not try it.
The table resizes one segment of at most 8 MiB at a time. With it (d2b1930) the stall is gone, and lapsed leases fell from 1,400 to 5,600 per client to at most 300.

Eviction takes the least used of eight sampled rows. How fast the use counts decay decides the hit ratio; percent, for Zipf 0.99 on 400 million keys without writes:

| size | a decrement every eviction | every 4 | **every 16** | every 64 | Caffeine | Caffeine with as many rows |
| --- | --- | --- | --- | --- | --- | --- |
| 8 MiB | 41.9 | 45.3 | 46.3 | 46.3 | 44.0 | 46.4 |
| 64 MiB | 52.8 | 54.5 | 55.1 | 55.2 | 55.0 | 55.8 |

Hits at d2b1930, on a machine of their own, in three trials of a second:

| keys | one thread: million hits/s | p50, ns | p99, µs | 16 threads: million hits/s | p50, ns | p99, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 5.8, 5.5, 5.8 | 130 to 140 | 0.2 | 50, 66, 74 | 131 to 150 | 0.2 to 0.3 |
| 100,000 | 1.2, 1.8, 1.8 | 441 to 451 | 2.6, 1.1, 1.1 | 24, 31, 27 | 401 to 441 | 1.0 to 1.2 |
| the same, 1,000 writes/s | 0.6, 0.8, 1.0 | 543 to 631 | 1.4 to 1.6 | 23, 24, 25 | 471 to 501 | 1.2 |
| 1,000,000 | 1.1, 0.8, 1.1 | 703 to 763 | 1.9, **13.2**, 2.0 | 16, 10, 19 | 623 to 703 | 2.8, 3.8, 1.7 |

### A stale hit that no seed could find

Designing the table's removal exposed a race. A caller finds a row and is descheduled. The row is evicted or replaced, so the next grant, which lists its key, cannot end its renewal.
The caller resumes and reads the renewed lease. Now a row's renewal ends before it leaves the table. The simulation runs a lookup as one step,
and on real processes the window is a few instructions wide, so only `NearCacheTest` catches it.

### Capacity

Thousands of items/s per node core within 10 ms: 500,000 keys, three reading clients, trials of 2 s, on a machine of their own. Both node sizes ran at once, and the builds alternated.

| series | cores per node | 72d2396 | with the cache | ratio of medians |
| --- | --- | --- | --- | --- |
| 691ffd2 | 1 | 95, 95, 157 | 186, 261, 283 | 2.7 |
| | 2 | 95, 157, 157 | 133, 171, 220 | **1.1** |
| d2b1930, two searches per run | 1 | 112 and 133, 4, 80 and 74 | 133 and 171, 29 and 186, 261 and 220 | |
| | 2 | 157 and 261, 2, 74 and 49 | 240 and 335, 35 and 41, 133 and 220 | |

The second series gives no ratio: the host withheld 60, 355 and 125 CPU-seconds from the old build's runs, and 2, 288 and 59 from the new one's. Best against best over both series is **1.8** and **1.3**.

Three quarters of the items were hits, but the cache removes no write, and each node applies 9 writes per 100 reads of its region. Near capacity the replica thread is as busy as the I/O thread, or busier.
Many searches also ended at one stall, with cores to spare and often the compiler running; a second search usually got further. Others ended with the generator itself late, so its heap is now touched at the start.

With that change in both builds, and under 2 s of steal per run:

| cores per node | 72d2396 | ee4f264 with the cache | ratio of medians |
| --- | --- | --- | --- |
| 1 | 133, 202, 133 | 397, 432, 556 | 3.2 |
| 2 | 112, 133, 240 | 186, 261, 261 | **1.96** |

Both sizes end below 600,000 items/s, which come with 54,000 writes/s, and the larger node then used only 1.3 cores. That limit was not identified.
In the same runs a hit among 100,000 keys had p50 461 to 563 ns and p99 1.0 to 1.5 µs, and 16 threads made 22 to 27 million a second.

### Valkey behind Lettuce's cache

`compare near_cache` puts a Valkey primary and two replicas on the ports of a local cluster, so both stores cross the same emulator. Lettuce's caching frontend has only blocking single reads,
which an open loop cannot use. It does the invalidation, and the benchmark fills its map from asynchronous `GET` and `MGET`. Three alternating runs of 4 s:

| build | phase | thousand items per CPU-second: Currant | Valkey | Valkey's stale items, thousands |
| --- | --- | --- | --- | --- |
| 691ffd2 | mix, 200,000 items | 29.1, 29.6, 31.7 | 30.6, 33.9, 33.8 | 1.5, 1.7, 1.6 |
| | sale, 320,000 | 36.7, 37.2, 36.5 | 36.2, 38.4, 35.8 | 122, 122, 122 |
| | sale and cut, 320,000 | 34.4, 37.3, 35.5 | 44.2, 43.7, 43.9 | 156, 157, 155 |
| d2b1930 | mix | 30.9, 30.8, 31.9 | 30.9, 33.7, 33.4 | 1.7, 1.6, 1.6 |
| | sale | 41.1, 38.4, 39.0 | 35.4, 35.3, 35.5 | 121, 122, 121 |
| | sale and cut | 36.5, 38.2, 37.4 | 37.8, 42.4, 45.1 | 156, 156, 157 |

Currant had no stale read and no failure. Behind the cut, Valkey failed the far region's 6,000 writes, and its replica, with nothing to apply, got cheaper.
At 691ffd2 the load generator and the clients took 1.1 to 1.9 cores, Currant's node 0.5 to 0.7 and Valkey's replica 0.1 to 0.4, so the sum hides a factor of two at the server.
Hits were equal on the mix; with the sale they were 93% against 75%, since an invalidation voids Valkey's row at once.

At 0d71eb1, in runs of 3 s, Currant had 36, 39 and 40 on the mix against Valkey's 39, 37 and 38; with the sale 43, 51 and 51 against 39, 40 and 40; and behind the cut 44, 44 and 46 against 46, 47 and 49.
In a profile of both stores, the generator's own sleeping was as large as all of Currant's I/O threads, and those were mostly in system calls: at 85% hits, too few requests remained to start pacing.
It now starts at one request per interval instead of two. In one pair of three runs that gave 33.0 against 31.1 on the mix, 46.7 against 39.7 in the sale, and 40.2 against 37.2 behind the cut.

### Misses and fills

On 400 million keys half of the reads miss, most of those keys are never read again, and each client also looks up 60,000 changed keys a second. Three changes were measured only together:
a tag byte per slot, so that an absent key loads no row; key and value in one array; and admission to a full segment at the second miss.
Ten minutes of one client's lookups, fills and grants, without I/O, took 42 s instead of 61, in one pair of runs on a busy machine. Hits at the end rose from 56.9 to 57.7%.

Afterwards the sale scenario had 100.0% and 83.5% hits, sale write p50 71.7 / 73.2 / 88.6 ms, and no failed request.

### Overload

Once an I/O thread lags by a lease, every lease arrives expired, and the added misses keep it behind. A lease that covers the *start* of a call may answer it however late, so we let the I/O thread look up
each single miss again that had waited 2 ms. One client's capacity, side by side, was 314,000, 404,000 and 521,000 items/s with that, and 314,000, 314,000 and 521,000 without.
[At full size](scale-full-size.md#where-it-ends) the hits collapsed despite it. It was not kept.

## Not built

After a node dies, its rows could move to another node's renewals once one stream's covered clock has passed the other's position. The surge without it is at most the load without a cache,
which the send window bounds, and shared misses absorb the hot keys.
