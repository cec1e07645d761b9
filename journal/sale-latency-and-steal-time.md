# Why some runs of the flash sale miss 10 ms

## Problem

On a machine that ran nothing else, `sale.yaml` had a read p99 of 5.7 to 27 ms with plain reads, and of 1.5 and 5.2 ms with the Java client, in builds after 0.3.0. Two other scenarios had each missed a limit once.

## The sale

Release 0.3.0 and a later build ran alternately on 32 vCPUs. For each half second, a script recorded the steal time, each thread's run and run-queue time, safepoints, deoptimizations, the nodes' slow reads, and the duration of a flush.

```sh
./currant bench scenarios/sale.yaml --keys 200000 --duration-s 30 --client shared
```

Each cell lists all runs: the worst region's p99 in ms, and in brackets the cores that the host withheld.

| `--client` | 0.3.0 | 12465286 (`shared`), a8a00e1b (`java`) |
| --- | --- | --- |
| `shared` | 5.9, 5.9, 6.0 (0.01 each) | 6.0, 6.0, 6.0 (0.01 each) |
| `java` | **33.5** (5.9), 5.1 (1.4), 2.0 (0.01) | **43.0** (5.2), 2.4 (0.01), 1.8 (0.01) |

**The latency follows the steal time, in both builds.** In the worst half seconds of the two slow runs, the host withheld 9 to 12 cores, and up to 48% of one. No safepoint exceeded 4 ms there, and no flush 16 ms.
The slow reads waited for watermarks, which a stalled replica thread does not send. The earlier run with 11.2 ms had 3.1 cores of steal time.

**Wrong guess:** the JIT compiler at the sale's start. Without steal time, the first half second of the sale had 6 ms with plain reads, and at most 4 with the Java client.

**Not explained.** The run with 27 ms, at a2d4aa33, had only 0.17 cores of steal time, nearly all of its slow reads in one region, and no trace. The report of the run with 24.3 ms was not kept.
One half second of 0.3.0 had 18 ms in one region without steal time, together with 11 to 19 deoptimizations at each node of one shard. Twelve simulated sales had 4.3 to 4.4 ms, so packet loss alone is an unlikely cause.

## `rolling-upgrade.yaml`

It had missed `fault_read_p99_ms` with 78.8 ms against 45, on 11 cores at 30% of its reads. There, ordinary reads also missed their 10 ms during restarts, with 12 to 17.
On 32 cores, at its full rates and with 200,000 keys, 12465286 met every limit in one run: 44.8 ms for sessions, and 3 ms for ordinary reads.

That margin is small. The limit is one link's delay plus 10 ms, for a token from the farthest region. While a voter is down, single reads of sessions took up to 92 ms; they were not traced.

## `hold-off.yaml`

It misses `min_far_estimate_percent` if it is made smaller, as it had been. The far region's share of estimates, against a limit of 0.5%, in one run each:

| Options | 0.3.0 | 12465286; a8a00e1b in the first row |
| --- | --- | --- |
| None: 1 million keys for 60 s | 1.50%, passed | 1.42%, passed |
| `--keys 200000` | 0.28% | 0.33% |
| That with `--warm-up-s 10 --duration-s 12` | None | 0.02% |

With a fifth of the keys, each is written five times as often, which raises the risk of a read.
