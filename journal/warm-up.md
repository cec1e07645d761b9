# Warm-up before a node takes traffic

## Problem

A node that has just begun to serve should meet the 10 ms limit, but its request paths are neither
loaded nor compiled.

## Measurements

One node of three was restarted, alternately with and without warm-up. At its first `PONG` it got
30,000 `GET`s a second over 1,000 keys, open loop, timed from the scheduled send. The machine had 32
shared vCPUs at a load average near 50.

| `warm_up` | p99 in the first second, ms | in the second, ms | start to `PONG`, s |
| --- | --- | --- | --- |
| `false` | 93, 98, 164 | 1.8, 88, 4.0 | 4.0, 4.5, 4.3 |
| `true` | 3.4, 43, 14 | 1.9, 3.8, 7.1 | 5.9, 5.3, 6.0 |

Warm-up costs about 1.5 s of start time and removes most of the first second's delay, but two runs of
three still missed 10 ms in that second. The cause was not isolated; the row cache was cold too.

## Choice

The warm-up runs 1.5 s of reads and writes through a temporary three-node shard in the same JVM, while
the real replica catches up and votes. Traffic against the real replica would have put synthetic keys
into its cache, counters and estimator, and could not include writes. A stub replica would have
compiled the call sites for the wrong classes. [Forwarding](#forwarding) is part of it.

A fixed 1.5 s was too short on a busy machine: nodes ran 157 to 9,827 requests in it, and answered `PONG` with interpreted code. The traffic now goes on until 20,000 requests, for at
most 6 s ([later 20](promise-check.md#starved-starts-finding-6)), on four sockets, since a group of readable sockets takes other code than one. It took 2.6 s in all on idle cores, and 7.4 s beside a loaded cluster on six.

`scenarios/fresh-node.yaml` still missed 10 ms: p99 was 67, 155 and 139 ms. In the last run, by half second from the first local reads, p99 was two failures, 204, 73, 13, 20, 57, 12, 12 and 20 ms, and then
under 10. A node takes its region's whole load at once, with an empty row cache; the share of that and of compilation was not separated. Delaying `PONG` until the cache is filled had not been tried.

## Separating the causes

Two guesses were left: compilation and the cold cache. A wall-clock profile of the restarted node (async-profiler, 3 ms) showed a third cause.

| finding | change |
| --- | --- |
| The node took requests while its warm-up ran, so [the promise check](promise-check.md) lost writes after each start. Forwarding them would have run on the same busy JVM. | The client port opens after the warm-up. The replica catches up and votes meanwhile. A refused connection costs a client nothing. |
| In the first 1.4 s, 25 to 55% of the loader threads' samples were in `mprotect`, and up to 65% waited for a `malloc` lock, as did the I/O and replica threads, for 30 ms at a time. RocksDB's block cache grew glibc's arenas 8 KiB at a time. Each `mprotect` needs the memory map lock, which the cache's `MADV_POPULATE_WRITE` probably held. | No block cache. It held only data blocks, whose rows are unrelated, behind a row cache. The loader threads start with the storage, not on an I/O thread. |
| The cache was filled for 2 s after the first `PONG`, and for 80 s [on two cores](scale.md). | `max_cache_fill_wait_ms` is [20 s](catch-up-at-scale.md#with-the-wait-for-the-row-cache) by default. It had been off because a whole shard would wait; now such a node is [degraded](client-failover.md#a-node-that-hears-no-peer), and the Java client uses it if no replica is ready. |
| Only 85 classes were loaded or methods deoptimized in the first 4 s, so missing code paths were a small part. | The warm-up also has a hot key, cache misses and values of 64 KiB. |

Region `c`'s read p99 in ms, in the half seconds after the one in which its reads returned to the restarted node. `fresh-node --warm-up-s 8`, one row per run:

| commit | machine | first three | worst of the rest |
| --- | --- | --- | --- |
| Late client port only | 12 busy cores | 118, 72, 12 | 18 |
| And no block cache | 12 busy cores | 36, 12, 6 | 9 |
| | | 29, 23, 5 | 26 |
| 490cc4c, before all changes | idle, 32 vCPUs | 18, 2, 3 | 4 |
| | | 73, 2, 4 | 3 |
| | | 68, 4, 2 | 4 |
| d6a6a1c, all changes | idle, alternating with those | 2, 3, 4 | 2 |
| | | 2, 2, 4 | 4 |
| | | 1, 3, 2 | 3 |

The node also serves sooner, after 3.8 to 4.2 s against 4.2 to 4.7, since the TLS warm-up now runs beside the other one. Most of the earlier 67 to 155 ms was the busy machine:
idle, the old commit missed only in its first half second. The gains of the last two changes were not measured apart.

## Forwarding

The promise check's `secure` scenario failed up to 1.1% of its writes in the first 2.5 s, with the compilers on 3.5 of 8 cores. Its clients send most requests to a node of the other shard, and the warm-up
had one shard: only the cipher was warm, from `TlsWarmUp` ([finding 5](promise-check.md#each-scenario-alone); last held by e0a5a26). Six nodes on 8 idle cores, `--phase none`, three runs each:

| warm-up | failed writes of about 4,000 | its duration, s |
| --- | --- | --- |
| One shard and `TlsWarmUp` | 20, 31, 2 | 13, 13, 13 |
| And a fourth node without slots, which forwards; alternating with the first row | 2, 10, 1 | 21, 23, 20 |
| **That node's commands count toward the 20,000, and `TlsWarmUp` is gone** | 3, 0, 3 | 17, 16, 17 |

## The first sale

A sale on a calm node was suspected of invalidating compiled code. With `-Xlog:deoptimization` on 8 oversubscribed cores, the first sale's p99 rose to 63-141 ms in its first half second, but
the deoptimizations began 0.3 to 0.4 s into it: 5 to 15 for each node, in paths for a backlog or an entry out of order (`PendingByVersion.addEntry`, `ReplyQueue.isFull`, `AsyncRead.tryResume`). So they follow the first stall, and the
compiler then takes 0.2 to 0.4 cores for seconds; they do not cause it. The warm-up has no loss and no backlog, and so misses these paths. That was left.

## Hot keys from a peer

With more data than cache, the warmer fills the cache in key order, which says nothing about popularity. After the 50-million-write catch-up, the node started with 9,000 misses/s
at 33,000 reads/s. Nearly every page waited for the disk, and its first window had a p99 of 10.0 ms.

Such a node now asks its donor for the keys with a read count, and loads those rows from its own disk, up to 1/32 of its cache. Taking the rows themselves from the donor would be faster, but
a cached row must be the local highest version. Saving the keys locally would not help a node with a new disk. A donor of the earlier release refuses the request, which costs only the misses.

20 million rows, a cache of 1,500 MB, one run each: misses in the first whole second fell from 7,600 to 3,500, and the node was ready 3 s later. Its p99 was 2 to 5 ms either way on that run's
smaller database. Half of the donor's list was the previous run's keys, since read counts decay only under eviction.
