# Figures that the manual had for builds before 0.2.0

These were measured on release 72d2396, release e6180f52 or builds between them, and not repeated. Since then a write takes one more round trip and a longer hold,
and the read path, the streams and the row cache have changed. The manual keeps their commands. Unless stated, the machine had 32 vCPUs of AMD EPYC, and bold marks a missed target.

## CPU time of mixed traffic, cold starts and overload

`benchmarks/cpu-time.sh --keys 50000 --warm-up-s 5 --duration-s 4` at aeaa413: three nodes, medians of [three runs](cpu-time.md#result). Release 72d2396 ran on other cores at the same time, and is in brackets.
Standard is 50,000 items read and 1,500 written per second; write-heavy is 15,000 of each.

| Mix | Client | Cores | Ratio (target 0.5) | Read p99, ms (at most 1 more) | Write p50, ms (at most 5 more) |
| --- | --- | --- | --- | --- | --- |
| Standard | Java | 0.83 (1.60) | **0.52** | 1.89 (1.66) | 56.7 (54.3) |
| | RESP | 1.11 (1.91) | **0.58** | 1.72 (1.31) | 57.4 (54.3) |
| Write-heavy | Java | 1.24 (2.18) | **0.57** | 1.64 (1.96) | 61.0 (56.0) |
| | RESP | 1.28 (2.36) | **0.54** | 1.68 (2.22) | 58.4 (54.9) |

The worst pairs had a ratio of **0.65**, 0.9 ms more for reads and **5.5** more for writes.

`benchmarks/many-nodes/cold-start.sh` sends 120,000 unbatched reads/s to 24 nodes that have just started. Read p99 was 52 ms in the first 5 s, and at most 2.8 ms after that.
That is one run at aeaa413. With 48 nodes (`scenarios/many-nodes.yaml`), **314,000** of the first 8 million items failed in one run at 84ad7ff3: while all JVMs compile, Linux gives the load generator only one node's share of the cores.

With up to ten times the saturating number of writes in flight (`benchmarks/overload/writes.sh --duration-s 6`), goodput was 85, **75** and 90% of its peak in three runs (target 80; the release: 12 to 20).

## The estimator's share of read time

Three windows of 10 s with 14 to 140 samples each, at 62403c7 and aeaa413, before nodes learned confidences for long gaps.

| Traffic | Node | % |
| --- | --- | --- |
| 450,000 reads/s on nodes of one core, which fail some requests at this rate | near | **1.12**, 0.63, 0.40 |
| | far | **1.32**, 0.58, 0.66 |

## Against Valkey

**Valkey 9.1:** thousands of items read per server CPU-second, with 2 million uniform keys, [at aeaa413](peer-comparison.md#after-the-second-round-of-cpu-work). Replicated Valkey flushes each write and sends it to two replicas, as Currant does.

| Command | Currant | Ratio to Valkey alone | To replicated Valkey | Target |
|---|---|---|---|---|
| `MGET` of 20 | 806 | **1.09** | **1.44** | 2 |
| `GET`, pipeline 16 | 550 | **0.97** | **1.37** | 2 |
| `GET` | 56 | **0.86** | **1.02** | 1.2 |

`CGET` and `CMGET` reach 0.88 to 0.96 of these rates. The kernel alone uses two thirds of the time that a factor of 2 allows.

## The near cache

On AMD EPYC virtual machines, at round trips of 12, 70 and 62 ms. Figures are medians of [three runs](near-cache.md#measurements); bold marks a missed target.

```sh
./currant bench scenarios/sale-near-cache.yaml
benchmarks/comparison/run cache-hits HOST:PORT --keys 100000
benchmarks/comparison/run compare capacity --near-cache-mb 256 --node-cores 1 --keys 500000 --distributions zipf --duration-s 2
benchmarks/comparison/run compare near_cache --node-cores 2 --keys 500000
```

| Measure | Result | Target |
| --- | --- | --- |
| Hits of a sale key: 5,000 writes/s, and 30,000 reads/s per client | 100.0% | 90% |
| Hits of the standard mix on a million keys | 83.6%, which is the ceiling for its writes and first reads | 85% of the ceiling |
| The sale key's write p50 in a / b / c | 71 / 73 / 89 ms; without caching clients 52 / 56 / 70 | 90 ms |
| A hit's p50 / p99, with 100,000 keys | 0.5 / 1.2 µs | 1 / 10 µs |
| Hits on 16 threads | 25 million/s, or 16 times one thread's | |
| Capacity within 10 ms, on nodes of 1 / 2 cores | 432,000 / 261,000 items/s per core, or 3.2 / **1.96** times release 72d2396's. Runs vary widely: the best ones give 2.8 / **1.1**. | 2 times |

The last command also runs replicated Valkey behind Lettuce's client-side cache, over the same links. One client in the far region reads 50,000 items/s, and 30,000 more in the sale.
CPU time is that of its node and of the client process, including the load generator. Currant's node alone uses 0.4 cores, and Valkey's replica 0.1 to 0.3.

| Currant / Valkey | Standard mix | With the sale | And the link to Valkey's primary region cut |
| --- | --- | --- | --- |
| Thousands of items per CPU-second | 39 / 38 | 51 / 40 | 44 / 47 |
| Stale reads | 0 / 0.8% | 0 / 38% | 0 / 49% |

## Resharding

`./currant bench scenarios/reshard.yaml` goes from 2 to 3 shards and back under 200,000 reads/s and a flash sale on a moving slot. All processes shared 32 vCPUs of AMD EPYC, with data in tmpfs.
Each row is one run. Every promise held, but **both runs missed the read limit of 10 ms**, and on 12 vCPUs requests failed, so reshard at a quiet time.

| Rows | Read p99 in the worst 10 s | Failed requests | Slowest write | Rows/s per move |
| --- | --- | --- | --- | --- |
| 4 million (`--keys 4000000 --duration-s 50`, an earlier build) | **134 ms** | 0 | 514 ms | 200,000 to 250,000 |
| 20 million, on one disk instead of tmpfs | **17 ms** | 0 | Under 1 s | 330,000 to 420,000 |

## Read replicas

One shard with a read replica per region, round trips of 12, 70 and 62 ms, 1% loss, 100,000 reads/s through the Java client, and a flash sale. All processes were pinned on one idle
32-vCPU AMD EPYC machine, with data in tmpfs. Figures are the read p99 in ms of the faulty node's region in its worst 10 s; the limit is 10. No read failed, and every promise held.

| Scenario | Near cache off | On |
| --- | --- | --- |
| `outage-voter`: frozen, slow disk, killed, wiped | 9.5 | **92** (near region: **84**), on an earlier build that had 74 with it off |
| `outage-read-replica`: the same | 4.0 | not run |
| `rolling-restart` | not run | 5.5 |

```sh
CLUSTER_DIRECTORY=/dev/shm/outage-run benchmarks/outage/run.sh scenarios/outage-voter.yaml --set cache_size_mb=512 --near-cache-mb 256
```

Each cell is one run. On shared cores, a restarting or waking node takes CPU time from the others, and p99 is **20 to 46**.
`catch-up-read-replica` has no complete run at 50 million rows: one try on a starved host failed **270,961** requests before it was stopped.
With 14 million rows on 12 cores and `cache_size_mb=512`, no read failed, the voter recovered after 21 s, and p99 was **22**.
A read with another region's token takes a link delay, and up to **a round trip** while a voter is down.

| The same traffic without the sale or faults | Voters only | With read replicas |
| --- | --- | --- |
| Write p50 in `a`, `b`, `c`, ms | 52, 55, 71 | 82, 78, 82 |
| Server cores | 1.4 | 2.8 |
| Resident memory, with `cache_size_mb=256` | 3 x 1.5 GB | 6 x 1.5 GB |
| Datagrams between regions | up to 9.5 MB/s | up to 26 MB/s |

With the sale and near caches, write p50 in `c` is 87 to 90 ms. While its voter is down, a write crosses a link before its hold begins, and takes **160 to 170 ms**.

## Stock clients through a rolling restart

`benchmarks/stock-client-restart.sh` restarts every node of one shard while redis-py 4.3, Jedis and Lettuce read in each region, with default settings.
Each client sends one `GET` at a time, so slow periods weigh little in the percentiles. One run per row, on 12 cores at 12, 70 and 62 ms; ranges span the nine clients.

| | Failed reads | Backward reads | p50 ms | p99 ms | Longest read, ms |
| --- | --- | --- | --- | --- | --- |
| No read replicas | 18 | 0 | 0.2 to 0.4 | 0.9 to 1.9 | 1,045 to 9,188 |
| One per region, all voters first | 0 | 0 | 0.4 to 0.7 | 5.1 to 18 | 86 to 143 |
| One per region, each directly after its voter; 20 busy cores | 0 | 0 | 0.3 to 1.7 | 15 to 66 | 118 to 394 |

## On separate machines

With 400 million items, 2 million reads/s and 60,000 writes/s on separate virtual machines, Currant kept every promise and failed no read.
**It missed a read p99 of 10 ms**, with 11 to 14.5 in the worst region, where the network alone took 8 to 10.

Each region had 8 voters and 8 read replicas of six cores with `direct_io=true`, and 16 clients of four cores with a near cache.
The machines had AMD EPYC cores with 4 GiB each, on shared hosts whose speeds differ by up to a factor of 2, and their traffic crossed user-space tunnels.
The regions were 12, 70 and 62 ms apart with 0.1% loss. TLS and peer encryption were on. See [the method](../docs/distributed-benchmark.md) and [all runs](scale-full-size.md).

| `bench scenarios/valdria.yaml` as of release e6180f52 | Read p99 in a / b / c, ms | Write p50, ms |
| --- | --- | --- |
| `check-network`, the median machine | 7.7 / 9.9 / 8.0 | |
| **Ten minutes** | **14.5 / 12.4 / 11.3** | 102 to 106 |
| Its cache misses; its pages | 19 / 14 / 13; 19 / 17 / 15 | |
| Its best, median and worst client machine | 8.6, 11.3, 56 | |
| Two minutes, twice | 10.9 / 10.6 / 9.7; 11.4 / 11.7 / 10.9 | 101 to 107 |
| 30 s at twice the rates, with two I/O threads per client | 15.9 / 12.1 / 13.0 | 104 to 108 |
| 30 s without read replicas | 11.7 / 10.1 / 10.6 | 77 to 94 |
| 30 s without the near cache | 14.7 / 11.1 / 11.6 | 91 to 103 |
| 30 s without either | 12.5 / 12.2 / 16.6 | 61 to 78 |

The near cache answered 54% of the items, and lowered read p50 from 4.4 ms to between 0.8 and 1.7.

| That release's `valdria-faults.yaml`, one run | Read p99 in a / b / c, ms |
| --- | --- |
| The key of a sale with 5,000 writes/s | 10.9 / 8.6 / 6.8 |
| A voter killed in each region | 12.2 / 11.1 / 11.9 |
| In `c`, the busiest voter frozen for 8 s, then another's machine lost | 12.4 / 12.0 / 10.3; their keys 13.6 |

### One shard of four, in the second rehearsal

`scenarios/valdria-shard.yaml` has 100 million JSON rows, 500,000 reads/s and 15,000 writes/s. It ran on six nodes of eight cores and twelve clients of four, on much busier hosts, with `poll-while-idle` and a sale of 5,000 updates/s on one key.
Every promise held, also through power losses of all nodes in a smaller run, and the Java client failed no read. **It missed 10 ms.** [The journal](scale-one-shard.md) has all runs, most of them worse.

| One run | Read p99 in a / b / c, ms |
| --- | --- |
| `check-network`, the median client | 8.3 / 6.3 / 9.1 |
| The Java client | 9.2 / 7.4 / 13.8; in the worst 10 s, 31 / 13 / 20 |
| The sale's key | 6.2 / 2.5 / 12.9 |
| In `c`, with its voter frozen for 8 s; in `a`, with its voter killed and restarted | 14.3; 64.5 |
| Twice the rates, without the sale; 17% of the writes got `BUSY` | 32 / 6.7 / 22 |
| Plain reads, a tenth of the traffic | 10.0 / 26 / 9% timed out |

## From the page of results

[The last builds of 0.3.0](results-0.3.0.md) replaced these. Figures marked † are from builds after release 72d2396, up to 052ffde8. The others are from that release or before it.

### A flash sale †

Two shards serve 200,000 items/s and 6,000 writes/s at 1% loss. For the last 10 s, one key gets 5,000 writes/s and 50,000 reads/s more. Ranges cover three runs at 052ffde8, on an idle machine, of:

```sh
./currant bench scenarios/sale.yaml --client shared --keys 200000 --warm-up-s 10 --duration-s 30
```

| `--client` | The sale key's read p99 in the worst region, ms | Other keys, in the worst 10 s | Their write p50 in a / b / c, ms |
|---|---|---|---|
| `java` | 1.8-2.0 | 1.3-1.5 | 76/80/152 |
| `shared`: plain `GET` and `MGET` | 5.98-**6.11** (target 6) | 5.7-5.8 | 92/96/168 |

In alternating runs, release 0.2.0 had 2.7 to 3.1 ms for the sale key with the Java client, and 5.8 to 6.4 with plain reads. With the Java client, its nodes used 2.4 to 2.6 cores, against 2.9 to 3.4 now. About half of that [difference](cpu-time.md#why-a-sale-takes-a-quarter-more-than-in-020) pays for faster reads: nodes no longer [pace their polls](../docs/performance.md#poll-pacing) at this rate.

### The standard mix

† In three alternating runs of `standard` with `--warm-up-s 15 --duration-s 20`, read p99 in the worst region is 2.0 to 2.1 ms on 1.7 to 1.8 server cores. Release 72d2396 has 1.0 to 1.2 ms on 2.7 to 3.1.

### Hot keys

![Read latency, stale reads and write latency through a flash sale: with the hold (left), and without it at p = 0.999 (middle) and from the first replica (right)](flash-sale.png)

`benchmarks/hot-keys/run.sh results` runs flash sales, repricing and readers that follow writers, at 200,000 reads/s and up to 1% loss. No read was stale. On 16 vCPUs of a busy machine, read p99 in
the worst region and 10 s was 3.1 to 7.3 ms, after repeating two runs that had **34 and 53**. On an idle one, 20,000 writes/s on one key gave 1.4 to 1.7 ms.

### Faults

| Scenario | Read p99 of that node's keys, ms (limit) | Of other keys (limit 10) |
|---|---|---|
| `freeze`: `c0` for 8 s | 65 (72) | 2.2 |
| `sale-freeze`: at 1% loss, busy machine | **242** (72) in the worst 10 s | **25** in the worst 10 s |
| `dead-node`: `a0`; `c1` | 15.4 (22); 69 (72) | 2.5 |
| `catch-up` on 50 million writes in 57 s, 12 busy vCPUs | 70.1 (72) | 6.3; **31** in the worst 10 s |

At twice the saturating load (`benchmarks/overload/run.sh`), goodput stayed at 93 to 95% of its peak, and **78%** on a busy machine. With flushes of 100 to 300 ms on all replicas, read p99 was 600 to 880 ms.

### Bulk transfers

| One shard | Result |
|---|---|
| Import of 20 million rows of about 216 bytes, in tmpfs: `benchmarks/import.sh /dev/shm/import 14000 20000000` | 565,000 and 671,000 rows/s |
| † The same with 5 million rows, which is [22% slower than 9bc03b84](cost-of-fixes.md) | 384,000 to 410,000 rows/s |
| With three replicas on one disk | 309,000 rows/s |
| In tmpfs, beside 50,000 reads/s | 280,000 rows/s; read p99 4.9 ms |
| † `export --since` of 10,000 changes, among 10,000 keys or 2 million, on 12 vCPUs | 0.9 to 1.1 s; all 2 million keys take 3.5 |
| † Purge of 4.5 of 5 million rows, on 12 vCPUs: `benchmarks/purge.sh 5000000 10 0` | 129 s. The rows' disk space is then 1.14 times a fresh cluster's, cache use 1.06 and scan time 0.98. |
