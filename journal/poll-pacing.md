# Poll pacing

## Problem

After [the replica and log threads were halved](cpu-time.md), the I/O threads were 55% of a node. For 50,000 items/s, three of them woke 12,000 to 14,000 times a second and used 0.7 to 0.9 cores.
A saturated thread reads as much with 0.3 cores in single `GET`s and pages.

## Roofline

A socket exchange is a `recv` and a `send`, [10 to 12 µs](request-path.md#the-roofline), and an item takes 0.35 µs more. A wake-up costs 34 µs in this virtual machine: that is the CPU time which pacing saved under RESP,
divided by the wake-ups that it saved. It includes the caches that went cold during the sleep.

| Standard mix, three I/O threads, cores | exchanges and items | wake-ups at 0.7 ms | floor | unpaced | paced |
| --- | --- | --- | --- | --- | --- |
| RESP: 27,750 exchanges/s | 0.32 | 0.14 | 0.46 | 0.94 | 0.61 |
| Java client: one exchange per wake-up | 0.06 | 0.14 | 0.20 | 0.73 | 0.38 |

With the replica and log threads' floor of 0.27, RESP needs 0.73 cores before any storage, anti-entropy or garbage collection. Half of 72d2396 is therefore out of reach there, unless reads wait longer than 1 ms.

## Design

A thread that wakes over 2,100 times a second sleeps for the rest of 0.7 ms after each poll, outside `epoll`, so that neither packets nor tasks wake it.
A client that waits for each reply would then fall to 1,400 requests/s, and the server cannot tell it from others by its packets.

| signal for such clients | verdict |
| --- | --- |
| One connection is readable at every poll | Not built. So is a multiplexed one, and a single thread can rotate through a pool. |
| A connection sends before its last reply has left | Not built. A pool under independent arrivals never does, and that is the expensive case. |
| **The command rate falls when pacing starts** | Chosen. One tick of 50 ms in 33 is unpaced. Pacing stops once the commands lag 4 ms behind 85% of that tick's rate, and backs off for up to 3.2 s. |

A thread that is busy for half of the interval never sleeps, and neither does one in the middle of a large transfer. A blocking client with under 15% of a thread's commands does pay the interval,
as does one that starts during a paced period, for up to 1.6 s. `poll_interval_ms=0` turns pacing off.

`benchmarks/cpu-time.sh --keys 50000 --warm-up-s 4 --duration-s 4` at de36dc4, each cluster on half of 32 idle vCPUs of AMD EPYC, one run. Cells are standard / write-heavy:

| client | variant | I/O threads, cores | their wake-ups/s | all threads | read p99, ms |
| --- | --- | --- | --- | --- | --- |
| Java | Unpaced | 0.73 / 0.63 | 12,200 / 11,700 | 1.28 / 1.62 | 1.24 / 1.79 |
| | **Paced** | 0.38 / 0.40 | 4,100 / 4,000 | 0.88 / 1.35 | 1.40 / 1.30 |
| | Paced, without `ReplyCadence` | 0.36 / 0.42 | 4,100 / 4,200 | 0.83 / 1.47 | 1.31 / 1.33 |
| RESP | Unpaced | 0.94 / 0.64 | 14,200 / 12,300 | 1.41 / 1.68 | 0.92 / 1.72 |
| | **Paced** | 0.61 / 0.45 | 4,200 / 4,000 | 1.11 / 1.57 | 1.17 / 1.34 |

The price is the median. On 24 nodes at 5,000 reads/s each, read p50 went from 0.25 to 0.70 ms, and p99 from 0.95 to 1.90, while the I/O threads fell from 5.6 to 4.0 cores.
The remaining profile is flat: no Java method is above 3%. Request sampling with its hot keys takes 4.0% of an I/O thread, and the Java client's `HEALTH` probes 3.6% (one profile, on a busy machine).

`ReplyCadence` saves no CPU time. It stays because it saves packets, which limit [a client of many nodes](thousand-nodes.md); loopback cannot show that.

## Each mechanism at saturation

Single replicas and Valkey 9.1 on one core, in seven turns of about 0.2 s; 1 million uniform keys of 200 bytes, 50 connections of `valkey-benchmark`, which checks no values.
Median ratio of items per CPU-second to Valkey's, on an idle / a busy machine. The quartiles are about 10% from the median. de36dc4 has the switches; its rows use [less inlining](jit-compilation.md) unless stated.

| variant | `GET` | `GET`, pipeline 16 | `MGET` of 20 |
| --- | --- | --- | --- |
| 72d2396 | 0.95 / 0.93 | 1.48 / 1.39 | 1.28 / 1.33 |
| de36dc4 with default inlining | 1.12 / 1.00 | 1.65 / 1.30 | 1.19 / 1.40 |
| de36dc4 | 1.03 / 1.18 | 1.30 / 1.19 | 1.36 / 1.18 |
| Unpaced | 1.02 / 1.02 | 1.53 / 1.20 | 1.21 / 1.17 |
| No prefetch across connections | 1.04 / 1.05 | 1.35 / 1.26 | 1.22 / 1.26 |
| `io_uring=false` (idle only) | 1.07 | 1.31 | 1.11 |
| Netty's io_uring transport and pipeline | 0.91 / 0.89 | 1.40 / 1.24 | 1.21 / 1.11 |
| Netty's epoll pipeline instead of `DirectIo` | 0.90 / 0.88 | 1.28 / 0.96 | 0.92 / 1.21 |

- The work quantum and the sampling, which 72d2396 lacks, cost less than the noise.
- One blocking connection ran 7,850 requests/s with the pacer and 7,940 without.
- Netty's io_uring loses 12% on `GET`, as its epoll pipeline does, so `DirectIo` stays. This test cannot resolve the 8% that a longer one gave the hand-written ring, which stays on that evidence alone.
- Prefetching across connections showed no gain for the second time, and is removed. 95f4192 last held it.
- `WorkQuantum`, `PipelineWindow`, `ValueWindow` and `RefusalLimiter` act only under overload or large values, and were not switched off here.

## Result

[The manual](earlier-figures.md#cpu-time-of-mixed-traffic-cold-starts-and-overload) has the medians at e8b4018. Cores in each run; 72d2396 was driven by its own Java client, since the new one cannot connect to it:

| client, mix | 72d2396 | e8b4018 |
| --- | --- | --- |
| Java, standard | 1.51, 1.48, 1.52 | 1.01, 0.91, 0.94 |
| Java, write-heavy | 2.19, 2.05, 2.14 | 1.67, 1.66, 1.54 |
| RESP, standard | 1.91, 1.88, 1.82 | 1.31, 1.31, 1.25 |
| RESP, write-heavy | 2.15, 2.08, 2.20 | 1.58, 1.52, 1.67 |

Under the write-heavy mix, the replica threads are now the largest part, at 0.63 to 0.71 cores.

`benchmarks/comparison/run compare valkey --keys 2000000 --distributions UNIFORM --duration-s 2 --warm-up-s 36`, on 12 cores of a busy machine, gave 1.19 times Valkey for `MGET`, 1.06 for pipelines and 0.94 for `GET`.
Against replicated Valkey it gave 1.23, 1.38 and 1.13. Single runs varied by up to 60%. Pacing does nothing at saturation, so those targets stay missed.

## Pacing only unbatched traffic

Pacing had become the largest fixed delay of a read. Two nodes on one core of an Intel Xeon, 16 TLS connections, single `GET`s in open loop; medians of three alternating runs of 1 s. The unpaced node had compressed rows.

| Reads/s | Cores, paced / not | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 3,000 | 0.11 / 0.15 | 0.77 / 0.11 | 1.40 / 0.26 |
| 6,000 | 0.14 / 0.20 | 0.79 / 0.07 | 1.42 / 0.23 |
| 12,000 | 0.18 / 0.26 | 0.79 / 0.04 | 1.43 / 0.22 |

So pacing now starts at 5 polls per interval instead of 1.5, which is about 4,500 a second. The effect on the CPU time of a whole mix was not measured.
