# The request path

## Problem

A node must answer a million item reads per second per core, while an untagged connection stays a
session: a pipelined `GET` sees the `SET` before it, and never goes back in version. A write takes
about 60 ms, so running a connection's commands one at a time would allow 16 writes/s.

## Design

- One socket read is copied once into the thread's array and parsed into offsets. Up to 32 commands
  form a batch whose rows are prefetched together. Replies are encoded by hand and sent with one write.
- A multi-key read encodes the items that pass the gate at once and records an offset for each that
  does not. Only those become objects, and their results are inserted when they arrive.
- Order is kept per key (`KeyLane`), not per connection. Options that were reasoned about, not built:

| option | why not |
| --- | --- |
| One command at a time | 16 writes/s per connection. |
| Reads wait for all earlier writes | With 3% writes, a pipeline waits 60 ms about every 33 commands. |
| One lane per slot | A hash tag puts a whole bulk load into one lane. |
| Keeping a key's forwarded writes on one link | A refused write that moves to another replica can overtake its successor. Storing only the last of a waiting run of `SET`s gives the same final state without that case. |

## First measurements

A shared 32-vCPU machine at a load average of 43 to 52, so the figures are only comparable within a
row. One node of a live three-node shard with `io_threads=1`, against Valkey; 1 million keys of 16
bytes with 200-byte values, uniform; `valkey-benchmark -r 1000000 --threads 3`, 50 connections, which
does not check values. Thousands of item reads per CPU-second of the whole process, three
alternating runs:

| request | Currant | Valkey |
| --- | --- | --- |
| `GET` | 45, 48, 45 | 69, 65, 69 |
| `GET`, pipeline 16 | 423, 437, 468 | 482, 424, 472 |
| `MGET` of 20 | 526, 565, 617 | 593, 572, 567 |
| tagged `CGET` with a token, pipeline 16 | 292, 363, 369 | |
| tagged `CMGET` of 20 with a token | 462, 488, 498 | |
| `MGET` of 20, pipeline 8, the serving thread's CPU only | 1284, 1324, 1277 | 933, 887, 826 |

So the item path passes a million per second when system calls are amortised, but at ordinary batch
sizes the node only matches Valkey, and it is a third behind on single `GET`s. A `perf` profile of
`GET` at pipeline 16 gave 44% to the I/O thread's kernel time, 14% to the prefetch's cache misses,
about 23% to the rest of the Java code on that thread, and 11% to the replica thread.

The replica thread costs 13% of a core on an idle node on this machine: about 1,000 wake-ups a second
for 2 ms heartbeats to and from two peers. The guess that an idle node would be nearly free was wrong.

## Toward twice Valkey

### Method

The same test drifted by a factor of 2 within seconds, because the host's other cores were busy; runs of 2 s in turn gave ratios from 0.58 to 1.14 for
one build. So all servers stayed up on one core, and a C driver gave each 200 ms in turn and read its CPU clock per slice. Ratios then repeated within about 10%.
5 million keys of 16 bytes with 200-byte values, uniform, 50 connections, every value checked, Valkey from conda-forge, core 21 of 32 vCPUs of AMD EPYC,
Linux 6.18. The node had one replica, to leave the cost of heartbeats out; docs/comparison.md has a node of three.

### The roofline

A C server that looks nothing up and only formats replies shows what the kernel leaves. On loopback a send also runs the client's TCP input and wakes it.

| C server, two runs | `GET`, x Valkey | `MGET` of 20, x Valkey |
| --- | --- | --- |
| `recv` and `send` per socket | 1.33, 1.34 | 2.74, 2.93 |
| All receives, then all sends | 1.38, 1.34 | 2.62, 2.85 |
| One io_uring call for the receives and one for the sends | 1.68, 1.66 | 3.32, 3.64 |
| The same with CUBIC instead of BBR | 1.68, 1.75 | 3.43, 3.73 |

The third row overstates io_uring: an idle node shared that core. Without it, four runs gave 1.43 to 1.54 against 1.33 to 1.44, and 3.0 to 3.8 against 2.9 to 3.6.

| per item of an `MGET` of 20 | ns |
| --- | --- |
| Kernel: 10 to 12 µs per command | 480 to 600 |
| Two dependent cache misses in a batch of 20 (335 ns each alone) | 30 + 50 |
| Floor | 560 to 680 |
| Half of Valkey's 1,400 | 700 |

Twice Valkey thus leaves about 100 ns for parsing, the gate, copying and replication. With 1,000 keys Valkey needed only 800 ns, so on skewed keys the factor
of 2 is below the kernel's own cost.

### Each change

Items per CPU-second relative to Valkey, three rounds:

| build | `GET` | `GET`, pipeline 16 | `MGET` of 20 |
| --- | --- | --- | --- |
| Before (54ac4ba) | 1.00, 0.97, 1.05 | 1.08, 1.10, 1.25 | 1.26, 1.26, 1.41 |
| `DirectIo`: sockets served in groups, past Netty's pipeline and buffer pool | 1.08, 1.09, 1.13 | 1.19, 1.41, 1.36 | 1.49, 1.53, 1.67 |
| + io_uring | 1.15, 1.08, 1.15 | 1.41, 1.34, 1.42 | 1.40, 1.51, 1.42 |
| + the three changes below | 1.23, 1.13, 1.22 | 1.55, 1.50, 1.65 | 1.84, 1.75, 1.83 |

io_uring is within the noise there. A longer pair on the last build gave it 8% on `GET` and 2% on `MGET`, so it stays, and `io_uring=false` turns it off.
Netty's own io_uring transport was not tried: it keeps the pipeline, which was the larger cost.

The next rows, from two rounds, had three I/O threads on the one core by mistake. That cost up to a fifth, and raised p99 from 4 to 11 ms.

| change, against the row before | `GET` | `GET`, pipeline 16 | `MGET` of 20 |
| --- | --- | --- | --- |
| [First lines of all records before the other lines](row-cache.md#the-order-of-prefetches) | +1%, +3% | +3%, +10% | +10%, +8% |
| CRC, headers and command names by 8-byte words | +1%, +5% | -4%, +3% | +7%, +4% |
| Prefetch across connections; reuse of the last token's text | +8%, -2% | +2%, -3% | -4%, 0% |

The last row halved the user time of `GET` (1,230 and 2,490 ns to 550 and 1,070), but the kernel's 11 µs vary by more than that. Tagged `CGET` with a token went from 0.85
of `GET` to 0.82 and 0.92. With all options that the Java client sends it was 0.71 and 0.81: such a request is six times as long as a `GET`.

What remains of an `MGET` is 61% kernel, 22% waiting for memory, and 15% instructions, none above 1.3%. Java has no prefetch instruction, so the misses cannot overlap the system calls.

On a node of three with one core for everything, beside 1,000 writes/s, docs/comparison.md finds only 0.9 to 1.2 times Valkey, which neither replicates nor flushes. In a profile without any writes, the
replica thread and drift repair took a fifth of the time outside the JIT compiler. So the targets are missed. [saturation.md](saturation.md) has the work on those threads' fixed cost.

### Large values

Pages of 20 values of 100 KB were the worst shape, at 0.26 to 0.47 of Valkey. The reply buffer was dropped above 256 KiB and grown again for each page; keeping up to 4 MiB cut
user time per value from 39 and 31 µs to 32 and 20, and gave 0.38 and 0.56. A value is still copied three times before the kernel gets it, and Valkey spends almost no user time on one.
Single `GET`s of 100 KB are at 0.8 to 1.0. Sending from the cache would need a way to pin a record against an update in place; it was not built.

A second round found that the copies were the smaller part. Thousands of values per CPU-second, one replica on core 12 of a busy machine, 8 connections, servers in turns of 200 ms:

| change | old build | new build | Valkey |
| --- | --- | --- | --- |
| The cache copies into the reply (`ReplyRow`), and `send` reads the heap array (`ArraySender`) | 16, 16 | 17, 17 | 34, 34 |
| + `TCP_NOTSENT_LOWAT` of 4 MiB instead of 256 KiB | 16, 16 | 24, 22 | 34, 34 |
| As committed (ae2842d): 4 MiB for at most 128 connections, after their first short send | 13, 15, 18 | 17, 20, 23 | 25, 34, 37 |

The first row cut user time from 13 or 15 µs to 10 or 11, but the kernel's 47 µs stayed, against Valkey's 28. With a low limit on unsent bytes, a page left in many small sends, each through Netty's
copy. The limit bounds the kernel memory of clients that do not read, so only some connections get the higher one. One copy remains, which Valkey avoids.

### Repeated options

The Java client ends all commands of one system call with the same hundred bytes of options. `RepeatedOptions` compares them with the previous command's and reuses the result. Pipelined `CGET` with all
options went from 522, 672 and 785 thousand per CPU-second to 575, 698 and 836, in turns as above. The direct copy into the reply, in the same build, changed nothing for values of 200 bytes:
`MGET` 1,283, 1,127, 791 before and 1,245, 1,202, 784 after, with Valkey at 752, 667 and 461.

### A last round

A one-core node of three with `heartbeat_ms=8`, no writes and 1 million uniform keys, on a busy machine, in turns of 400 ms with Valkey. Thousands per CPU-second:

| request | Currant | Valkey | ratio of medians |
| --- | --- | --- | --- |
| `MGET` of 20 | 802, 729, 825 | 647, 631, 642 | 1.25 |
| `GET`, pipeline 16 | 651, 646, 679 | 474, 599, 478 | 1.36 |
| `GET` | 71, 76, 78 | 65, 66, 66 | 1.15 |

In the profile of `MGET`, the I/O thread's kernel time was 59%, or 750 ns per item, and the factor of 2 allows 780 for everything. Sends took 48%, of which 31 were the client's TCP input and wake-up on loopback.
Multishot receives could remove `epoll`'s 1.9% and zero-copy sends 0.9%, so neither was built. The largest part outside the kernel is the cache lookup, of which two variants were built.
Each figure is the median of six runs of `RowCacheBenchmark`, with values of 100 to 300 bytes:

| lookup | uniform, ns | Zipf, ns |
| --- | --- | --- |
| As it is | 357 | 227 |
| Prefetch exactly the record's lines, by the size in its header | 337 | 224 |
| The same with raw addresses instead of checked segments | 328 | 227 |

Single runs varied by 100 ns, and 29 ns are 2% of an item. Raw addresses would turn a bug into a crash, so neither was kept.

## Figures up to release 72d2396

At commit 129df33 unless stated, on 32 vCPUs of AMD EPYC.

### Request shapes

`benchmarks/read-path.sh shapes` with `KEYS=50000`. One node of three, with all its threads on one core; closed loop, every value checked. The default shape is
200-byte values, pages of 20 and 50 connections. Thousands of items per CPU-second:

| Shape | `GET` | `MGET` |
| --- | --- | --- |
| Default | 67 | 955 |
| Pages of 1, 5, 100, 500 | | 70, 248, 1,941, 2,581 |
| 1, 4, 500, 2,000 connections | 21, 41, 70, 55 | |
| Values of 10 bytes | 76 | 1,117 |
| Values of 4 KB | 65 | 404 |
| Values of 100 KB | 27 | 20 |
| `CGET` and `CMGET` with `QUORUM`, 500 connections | 28 | 193 |
| Half of the keys forwarded to another shard, one replica each | 30 | 262 |

Pages of very large values are the weakest shape, at 0.6 to 0.7 of Valkey's rate. A page is forwarded as one command per shard and 31 keys; a cluster-aware client avoids forwarding.

### One core and four

`benchmarks/read-path.sh cores` at f20c4db, beside two other benchmarks. One node of three with its default I/O threads (1 and 3), 5 million keys, 200 connections, no writes. Thousands of items per second:

| Request | One core | Four cores | Ratio (target 3.2) |
| --- | --- | --- | --- |
| `MGET` of 20 | 516 | 2,287 | 4.4 |
| `GET`, pipeline 16 | 598 | 1,893 | **3.17** |
| `GET` | 46 | 202 | 4.4 |

Three I/O threads can give more than three times one, because all other threads share the single core. The default leaves the fourth core to writes and watermarks. A node that
gets few writes can use it with `io_threads=4`, which gave ratios of 4.8, 3.6 and 7.5 at b179508.

### Memory

A cached row takes 49 bytes beyond its key and value, index included (5 million rows of 216 bytes; `cache_used_bytes` over `cache_rows`, which that run prints). The target is under 64.

`benchmarks/read-path.sh soak` ran for 31 minutes at ccfb44b: three nodes with `cache_size_mb=256` and a heap of 512 MiB, and 25 passes that each rewrite a million keys with another value size and
then read them. The measured node's resident memory was 1,004 MiB after the first pass, 1,013 MiB after five minutes and 1,017 MiB at the end, with a peak of 1,055 MiB. The budget is the cache, the heap and 1 GiB, or 1,792 MiB.

### A cache for a tenth of the keys

`benchmarks/read-path.sh small-cache` at f20c4db, beside two other benchmarks: 50 million keys, of which the cache held 5.04 million. One replica on three cores, Zipf 0.99, closed loop, a minute after the load.
Of all reads, 29% went to RocksDB, whose files were in memory. The target is a p99 of 10 ms.

| Connections | `GET`, items/s | p99, ms | `MGET` of 20, items/s | p99, ms |
| --- | --- | --- | --- | --- |
| 4 | 21,000 | 0.5 | 99,000 | 5.0 |
| 16 | 66,000 | 1.6 | 215,000 | 9.0 |
| 50 | 107,000 | 3.2 | 294,000 | **11.2** |

The node used 2.4 of its cores even at the lowest rate, probably for compaction. `scenarios/small-cache.yaml`, which sends the standard mix to three such replicas in open loop, has not been run to its end.

### Why the factor of 2 stays out of reach

Profiles of one node of three on one core at 62403c7, with 500,000 uniform keys and no writes, on a busy machine:

| share of the node, % | `MGET` of 20 | `GET` |
| --- | --- | --- |
| `send` | 55 | 67 |
| of that, waking the driver's threads | 22 | 30 |
| Parsing, gate, cache and replies | 29 | 13 |
| Threads other than the I/O thread | 9 | 11 |

A server with no work of its own would thus read 1.6 and 1.3 times as much as this one. Ordering the sends by the driver's thread would save wake-ups on loopback only, and was not built.
