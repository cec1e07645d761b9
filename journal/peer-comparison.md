# The side-by-side comparison

## Problem

One test drifts by up to 50% between repeats on this hardware, so a peer's figure from another day is no baseline. The stores must alternate on
the same cores, with the same data and checks. [docs/comparison.md](../docs/comparison.md) has the method and the figures.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Where a waiting store runs | Moved to spare cores with `taskset` | SIGSTOP, after which both stores would first have to recover; cores of its own, which may differ in speed |
| Reads in all regions | Only the far one reads, and each writes 3% of its rate, which gives that node its full share of the writes | All three, which needs three times the client cores |
| Cassandra's links | Delays of 10, 2 and 60 ms by destination, whose sums are the three round trips | Delays per pair: every connection comes from 127.0.0.1 |
| Loading Currant | Single writes with retries | The bulk writer, which older servers do not understand |

## Ways in which the first version was unfair to Cassandra

- A coordinator holds a request thread for the whole round trip, and has 128 of them, which caps `QUORUM` across 62 ms near 2,000 requests a second.
  The write suite raises the limit to 2,048, and `QUORUM` reads are timed at 1,000 items/s.
- Six seconds of warm-up on two cores gave 1,600 items/s per core, a tenth of its warm figure. It now warms for 60 s on all cores.
- With the driver's default paging, `QUORUM` had a p50 of 71 ms but a p99 of 1,300 to 1,400 ms in all six runs: the 20 keys of an `IN` query were read one
  after another. The first guess was cold code. Without paging, p99 is 72 to 76 ms, and the median capacity at `ONE` is the same.

## Unequal work against Valkey

Valkey got the same 1,000 writes/s but neither flushed nor replicated them. The suite now also runs a primary with `appendfsync always` and two replicas, and reports both. That costs Valkey
up to a fifth per CPU-second (in one row nothing), and leaves its core partly idle while it waits for the disk. The targets are still judged against Valkey alone. Neither Valkey encrypts its
replication or waits for a replica before it acknowledges.

## Findings

- The capacity search is noisy, because one pause of 30 ms fails a 3-second run. Both stores fail trials by spikes: Cassandra at 60,000 items/s had a p99 of
  6 ms in one run and 66 ms in another, and Currant had 33 ms at 629,000 items/s on 2.0 of its 4 cores.
- Lettuce's p50 in the standard mix is 67 ms against 0.5 ms, because reads wait behind writes on its one ordered connection.
- The 1,000 writes/s beside the reads cost a one-core node about a fifth of its ratio to Valkey on batches (1.24 and 1.33 without, 0.97 and 1.16 with,
  from separate runs of Zipf keys). They do not explain the rest of the distance to the target of 2.
- Past its capacity Currant can collapse: at 685,000 items/s with 62,000 writes/s, more than half of the items failed, with 3.1 of 4 cores busy.
- At 2b682a4 the Zipf ratio to Cassandra was 8.1, after 8.8 and 7.5. The trials just past capacity still failed by spikes (p99 of 24 to 66 ms, with about 2 of 4 cores busy), so CPU time per read is not the limit. [latency-spikes.md](latency-spikes.md) has the cause.

## Figures up to release 72d2396

On an otherwise idle virtual machine with 32 vCPUs of AMD EPYC, with `--duration-s 3`, at commit 41bdd41 unless stated; rows marked † are from a1f581b, on 2 million keys.
Each cell lists three alternating runs, and a ratio is that of their medians. The `valkey` suite had 11 cores and the `lettuce` suite 16, with other suites on the rest. Bold marks a missed target.

**Valkey 9.1:** thousands of items read per server CPU-second, beside 1,000 writes/s, at ef4ee5f. Valkey alone keeps nothing on disk and has no replica. Replicated Valkey does what the
Currant node does: it flushes each write and sends it to two replicas.

| Command | Keys | Currant | Valkey alone | Ratio | Replicated Valkey | Ratio | Target | `CMGET` or `CGET` | Its ratio to the plain command (target 0.8) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `MGET` of 20 | uniform | 775, 996, 948 | 650, 760, 655 | **1.45** | 582, 694, 682 | **1.39** | 2 | 811, 872, 798 | 0.86 |
| `MGET` of 20 | Zipf | 806, 910, 932 | 784, 846, 789 | **1.15** | 655, 764, 711 | **1.28** | 2 | 855, 960, 855 | 0.94 |
| `GET`, pipeline 16 | uniform | 672, 664, 594 | 561, 555, 570 | **1.18** | 523, 469, 421 | **1.42** | 2 | 523, 629, 577 | 0.87 |
| `GET`, pipeline 16 | Zipf | 762, 746, 600 | 583, 645, 556 | **1.28** | 543, 509, 406 | **1.47** | 2 | 673, 605, 582 | 0.81 |
| `GET` | uniform | 70, 75, 54 | 72, 64, 69 | **1.01** | 60, 55, 49 | 1.26 | 1.2 | 67, 57, 58 | 0.83 |
| `GET` | Zipf | 65, 78, 57 | 72, 68, 67 | **0.95** | 66, 53, 53 | 1.21 | 1.2 | 69, 64, 58 | 0.99 |

The kernel takes about the same time per request in both stores, and alone uses two thirds of what the factor of 2 allows. A fifth of Currant's core goes to
[replication and other threads](../docs/performance.md#a-saturated-node).

**Cassandra 5.0.9**

| Measure | Keys | Currant | Cassandra | Ratio | Target |
| --- | --- | --- | --- | --- | --- |
| Standard mix within 10 ms p99, thousands of items/s per core, against `ONE` | uniform | 220, 171, 240 | 13.9, 16.4, 13.9 | 15.9 | 10 |
| | Zipf † | 261, 133, 240 | 8.4, 17.8, 21.1 | 13.5 (**7.5** in the worst pair) | 10 |
| Read p99 at 70% of Cassandra's capacity, ms, against `ONE` | uniform | 0.6, 0.9, 0.7 | 3.9, 47, 4.7 | 0.15 | 0.5 |
| | Zipf † | 0.7, 0.9, 0.9 | 2.7, 2.1, 3.6 | 0.33 | 0.5 |
| The same, against `QUORUM` at only 1,000 items/s | Zipf † | 0.7, 0.9, 0.9 | 76, 75, 76 | 0.01 | 0.1 |
| Saved writes, thousands a second per core, against `QUORUM` | uniform | 9.2, 9.9, 9.3 | 1.3, 1.4, 1.2 | 7.2 | 2 |
| | Zipf | 9.9, 9.5, 11.4 | 1.2, 1.2, 1.3 | 8.1 | 2 |

At 41bdd41 Cassandra's driver still used paging, which left the median capacity at `ONE` unchanged. Cassandra often failed a trial through one stall of
60 to 75 ms, probably garbage collection; it completed up to 25,000 items/s per core with a p50 under 2 ms, so tuning could lower these ratios.

The rows without † predate `busy_hold_margin_ms`, which lets a node above 150,000 reads/s ride out stalls. Without it, in runs alternating with those marked †, the Zipf capacity was 133, 112 and 171.
**Writes pay for it:** their p50 in these trials is 70 to 78 ms instead of 56. At its capacity Currant used at most 2.7 of its four cores; a tenth past it, up to three fifths of the items failed.

The tag `baseline` reached 240, 157 and 220 (uniform) and 171, 112 and 157 (Zipf), and 41bdd41 had 1.00 and 0.92 times that. It was not run beside a1f581b.
At its peak write rate about 15% of Currant's writes got an error and are not counted. With 3,072 outstanding it saved 4,300 a second per core with none.

**Lettuce 7.7:** thousands of items read per client CPU-second, on 1 million keys.

| Callers | Client cores | Currant's client | Lettuce | Ratio (target 2) |
| --- | --- | --- | --- | --- |
| 256 asynchronous reads outstanding | 1 | 305, 316, 317 | 76, 81, 76 | 4.15 |
| | 8 | 378, 359, 330 | 105, 91, 108 | 3.43 |
| Open loop, 20,000 reads/s | 1 | 52, 50, 54 | 32, 31, 33 | **1.63** |
| | 8 | 48, 42, 52 | 24, 24, 28 | **1.97** |
| 32 blocking threads | 1 | 104, 85, 102 | 50, 52, 54 | **1.97** |
| | 8 | 41, 35, 36 | 21, 22, 25 | **1.66** |
| Standard mix, 50,000 items/s | 1 | 107, 81, 113 | 66, 61, 63 | **1.70** |
| | 8 | 86, 91, 89 | 53, 49, 56 | **1.67** |

Where it misses, both figures include the same cost of putting the calling threads to sleep and waking them. On a busy machine at 129df33, with 200,000 keys and one client core, six runs each gave
ratios of 2.69, **1.61**, **1.86** and **1.33** for the four kinds of callers.

## The method at release 72d2396

It needs Linux, `taskset`, `valkey-server` (`--valkey-server`) and a JDK 17 for Cassandra (`--cassandra-jdk`), which Maven downloads. The defaults
need 16 cores and about 64 GiB; `--node-cores`, `--keys` and `--cassandra-heap-gb` shrink them. Each run is logged to standard error; a capacity trial
with its refused reads, its failovers, and the percentages of time in which the busiest threads ran and waited for a core.
`run resp` drives any running RESP server, and `run client` measures one client library; `--help` lists the options.

| Part | Method |
| --- | --- |
| Data | 5 million keys of 16 bytes, with incompressible values of 100 to 300 bytes, all in memory. Every byte of every value read is checked, and a wrong one ends the comparison. |
| Cores | Each node, the link emulator and the clients have their own cores. The stores take turns on the same cores, and the waiting ones are moved to others. |
| Currant | One shard in three regions at round trips of 12, 70 and 62 ms, with default settings and peer encryption. Reads go to the far node at confidence 0.999. |
| `valkey` | One core per node. 50 connections in closed loop, beside 1,000 writes/s. Replicated Valkey has `appendfsync always` and no AOF rewrites. `CGET` and `CMGET` are tagged and pass a session token. |
| `cassandra_reads` | Four cores per node. The [standard mix](../docs/contributing/benchmarking.md) in open loop through each store's Java client. The far region reads, and each of the three writes 3% of that rate. Capacity is the highest rate, to within 10%, at which a 4-second run has a read p99 of at most 10 ms and at most 0.01% errors. |
| `cassandra_writes` | Four cores per node. Closed loop from all regions, with the better of 3,072 and 24,576 writes outstanding. Counts the cores of all three nodes. |
| `lettuce` | A new JVM per run against one Currant node. Counts the client process's CPU time, including the load generator's. Lettuce has its default settings and one connection. |
| Cassandra | Three data centers at the same round trips, 8 GiB G1 heaps, one uncompressed SSTable, 60 s of warm-up under load. A page is one `IN` query without paging. In the mix it reads and writes at `ONE` with a periodic commit log, so its writes are not yet flushed when acknowledged. For saved writes it uses `QUORUM`, `commitlog_sync: batch` and larger thread pools. |

The figures were measured with `heartbeat_ms=2`. A node on one core now defaults to 8, with which the `valkey` suite was not repeated.

## After the second round of CPU work

`run compare valkey --keys 2000000 --distributions UNIFORM --duration-s 2 --warm-up-s 36` at aeaa413, on 12 of 32 vCPUs with two other clusters on the rest. Thousands of items per CPU-second:

| command | Currant | Valkey | replicated Valkey |
| --- | --- | --- | --- |
| `MGET` of 20 | 806, 790, 861 | 739, 686, 752 | 559, 567, 519 |
| `GET`, pipeline 16 | 662, 550, 536 | 617, 506, 569 | 372, 400, 409 |
| `GET` | 56, 39, 69 | 64, 65, 66 | 42, 59, 54 |

The ratios are below [e8b4018's](poll-pacing.md#result) by less than the runs vary, and below the release's. No earlier build ran beside it, so a regression is not excluded.
[The profile](request-path.md#why-the-factor-of-2-stays-out-of-reach) is mostly the kernel's send path.
