# The acknowledgement hold

## Problem
A write from `a` has two votes after 12 ms, and reaches `c` after 35. Without a hold, `c` has a gap of about 32 ms at all times,
and only a third of its reads are cold enough to estimate.

## Options
All three policies are built. The figures on real processes are in docs/results.md, and the simulated ones in journal/estimator-results.md.

| policy | far read p99, ms | write p50 from a / b, ms | verdict |
| --- | --- | --- | --- |
| `off` | 31.6 to 32.5 | 15 / 15 | Misses the read limit by design. 10,000 sudden followers a second use 282% of the stale budget (simulated). |
| `adaptive` | 0.9 to 1.9 | 47 / 51 | In these 27-second runs it never released the shard, which takes about 40 s. Simulated: 16 ms for cold writes, but it misses 10 ms when traffic changes. |
| `always` | 0.8 to 1.3 | 47 / 51 | **The default:** the only one that keeps the read limit and the stale bound in every simulated scenario. |
| W=3, first replica | 1.1 to 2.6 | 73 / 65 | `always` is 36% and 22% faster, and a dead replica does not block it. |

## What shaped the hold
- The promise is per peer, and leaves out entries that the peer coordinates. So under `off` the near regions still get a
  proof for free: a vote that they depend on must first cross to or from the far region.
- The receiver asks for the hold, from the 90th percentile of watermark age. At first that included a backlog: a replica that
  woke from a freeze asked for the maximum, and the other regions' write p99 was 408 to 420 ms. Capping a sample at 20 ms
  over the fastest packet brought it to 70 ms (measured on another machine).
- A wrong guess: that a hot key's reads are local once the gap is closed. The key always has a pending entry, so its reads
  inherited each slow flush on a busy disk: p99 19 ms against 1.3 ms for other keys. An entry without the local vote needs a
  vote from a stream that has not delivered one, so it gates nothing while every stream is complete. The gain was not measured alone.

## First attempts at the sale at 20,000 writes/s
200,000 reads/s, 1% loss, 5,000 and then 20,000 writes/s on a key with 20% of the reads, for 20 s; an otherwise idle 32-vCPU
machine; three alternating runs per pair.

| change | sale key, worst region's p99 |
| --- | --- |
| 44a49fd | 15 to 43% of its reads fail: waiting reads queue in front of the flushes that would release them |
| 625413f: a separate, bounded inbox, and a rate limit on quorum requests | no failure; 179, 196, 330 ms |
| 121e218: excess waiting reads stay on their I/O threads | 291, 330, 371 ms; one run has 523 failed reads |
| 7245fe5: no third copy on a busy link, and a second look at the pending gate | 324 and 440 ms, and one run with up to 9% failures; 2% less CPU |

The last step was a wrong guess: the replica thread's copies are not the cause. In the slow runs a region's reads and writes are
late by the same amount and every answer has path `watermark`, so they queue before the gate. On a loaded machine the Java client's
single I/O thread was at 80 to 97% of a core. Next: profile the client and the node's I/O thread across the surge on an idle machine,
with deoptimization logged. [flash-sale.md](flash-sale.md) has the outcome.
