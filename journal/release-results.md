# Results up to release 72d2396

All figures are from real processes, with peer encryption on and round trips of 12, 70 and 62 ms through the
[link emulator](../docs/contributing/benchmarking.md#the-link-emulator). Six nodes, the emulator and the load generator share one machine with 32 vCPUs of AMD EPYC.
[Benchmarking](../docs/contributing/benchmarking.md) has the method, and [estimator results](estimator-results.md) the simulated figures.

## Ways to read

The standard mix: 2 shards, 200,000 keys, 100,000 reads/s, 3,000 writes/s, no loss. Each range covers three runs of this command
at commit `ef401a6`, with random seeds and the scenarios in turn, on an otherwise idle machine. No measured request failed, and
every promise held.

```sh
./currant bench scenarios/SCENARIO.yaml --warm-up-s 10 --duration-s 12 --keys 200000
```

| read | scenario | read p99 in a, ms | in c, ms | stale in the worst 100,000 | paths in c | server cores |
| --- | --- | --- | --- | --- | --- | --- |
| p = 0.999, `always` (default) | `standard` | 1.0-1.1 | 1.0-1.1 | 0 | 100% `watermark` | 2.7-2.9 |
| p = 0.999, `adaptive` | `standard --set ack_hold=adaptive` | 1.1-1.2 | 1.1-1.3 | 0 | 100% `watermark` | 2.9-3.5 |
| p = 0.999, `off` | `hold-off` | 1.1-1.2 | 32-33 | 0-1 | 9-16% `estimate`, the rest `watermark` | 3.4-3.8 |
| Quorum, `off` | `quorum` | 17-18 | 67-68 | | 100% `quorum` | 4.2-4.9 |
| First replica, W=3 | `write-all` | 1.1-1.3 | 1.1-1.3 | 231-242 | 1% `estimate`, the rest `watermark` | 2.8-3.5 |
| First replica, `off` | `first-replica` | 1.0-1.2 | 1.1-1.2 | 2,249-2,365 | 100% `estimate` | 2.9-3.1 |

The stale figure is the worst window of any region, or of all together, warm-up included. First-replica reads have p = 0, so they
accept every estimate. Server cores are the sum over six nodes.

| writes in scenario | p50 from a, ms | from b | from c | p99 from a, ms | from b | from c |
| --- | --- | --- | --- | --- | --- | --- |
| `standard` | 50 | 54 | 70 | 53 | 57 | 72 |
| `standard --set ack_hold=adaptive` | 50 | 54 | 69 | 53 | 57 | 72 |
| `hold-off` | 18 | 18 | 68 | 21-22 | 21-22 | 71 |
| `quorum` | 17 | 17 | 67-68 | 19-21 | 19-21 | 70-71 |
| `write-all` | 77 | 70 | 77 | 80 | 72-73 | 80 |
| `first-replica` | 19 | 19 | 69-70 | 22 | 22 | 72 |

- At p50, default writes are 35% faster than W=3 from a, 22% from b and 10% from c.
- Write p99 is at most 10 ms above the region's nearest round trip under `off`, and at most 2 ms above its farthest by default.
- `hold-off` **missed** its limit of 15% estimated reads in c in two of the three runs, with 12.5% and 8.7%.
- `adaptive` holds the whole shard for longer than these runs last, so they do not show its gain.

## Against the first build

`./currant bench scenarios/standard.yaml --warm-up-s 15 --duration-s 15 --keys 200000`, alternating, three runs each, on a machine without other work. No read failed or was stale.

| build | worst read p99, ms | read p50, ms | write p50 from a, ms | server cores | client cores |
| --- | --- | --- | --- | --- | --- |
| Tag `baseline`, without peer encryption | 1.30, 0.89, 1.06 | 0.28, 0.26, 0.26 | 46.8, 46.6, 46.8 | 4.4, 4.2, 4.2 | 2.9, 2.6, 2.6 |
| `b619eda` | 1.00, 1.04, 1.01 | 0.55, 0.55, 0.56 | 50.4, 50.4, 50.4 | 2.6, 2.8, 2.8 | 1.7, 1.7, 1.7 |

Both sides use about a third less CPU time, and p99 does not differ measurably. Batching adds 0.3 ms to a read and 3 to 4 ms to a write.

## Hot keys

```sh
benchmarks/hot-keys/run.sh results
```

Default settings, 200,000 reads/s, 6,000 writes/s and 1% loss. These runs and the faults below had 16 of the vCPUs, while other work kept
the rest and the disk busy. Every promise held, **no read was stale**, and no request failed outside faults. The figure is the read p99
outside faults in the worst region and the worst 10-second window, for all reads or for the sale key alone, whichever is higher. The limit is 10 ms.

| scenario | traffic | read p99, ms |
| --- | --- | --- |
| `sale-one-region` | 5,000 writes/s on one key from one region | 7.01 |
| `sale-new-key` | the same on a key without history | 3.34 |
| `sale-20000` | 20,000 writes/s on one key | **52.5**, then 7.26 |
| `sale-bursts` | 200 sale keys, in bursts | 5.76 |
| `hot-key-write` | single writes to the most-read key | 4.77 |
| `reprice` | 300,000 cold keys at 20,000 writes/s | **33.5**, then 7.04 |
| `followers-1000` | 1,000 readers a second follow writers | 3.15 |
| `followers-10000` | 10,000 do | 4.16 |
| `mixed-confidence` | a sale, p from 0.9 to 0.9999 | 4.99 |
| `burst-loss` | a sale, bursts of loss | 4.06 |
| `slow-link` | links ten times slower | 4.48 |
| `sale-freeze` | a sale during a freeze | 4.32 |

The two misses were run again when the machine was less busy. On an otherwise idle machine, `sale-20000` has 1.4 to 1.7 ms in three runs.

| `sale` at round trips of, ms | no loss | 0.1% | 1% |
| --- | --- | --- | --- |
| 12, 70, 62 | 3.79 | 4.45 | 4.05 |
| 11, 17, 26 | 3.94 | 3.97 | 5.28 |
| 85, 171, 235 | 3.76 | 3.14 | 3.62 |

On [separate virtual machines](separate-machines.md), whose network alone has a p99 of 4 to 8 ms, the sale at 1% loss met the limit in one
of three runs (7.6, 21 and 70 ms).

## Faults

Default settings, and three runs on the idle machine unless stated. Every promise held in each run.

| scenario | figure | limit | verdict |
| --- | --- | --- | --- |
| `freeze --warm-up-s 12 --duration-s 35 --keys 200000`: `c0` frozen for 8 s | Its keys: p99 65.5 ms. Other keys: at most 2.0 ms. Local reads 0.22-0.24 s after waking. | 72 ms, 10 ms, 1 s | met |
| `sale-freeze`: the same at 1% loss; one run on the shared machine | Its keys: p99 264 ms, since each lost TCP segment stalls the client's connection to the other region. Other keys: 30 ms. | 72 ms, 10 ms | **missed** |
| `dead-node --warm-up-s 12 --duration-s 80 --keys 200000`: `a0`, then `c1` killed for 20 s | Their keys: p99 15.7-16.6 and 65-66 ms. Other keys: at most 1.7 ms. Reads with another region's token, outside faults: 34-35 ms. | 22, 72, 10 and 45 ms | met |
| `fresh-node --warm-up-s 8`: a restarted node's first 10 s | Its region's p99: at most 2.9 ms, and under 5 ms in each half second after the one in which the reads return. | 10 ms | met |
| `catch-up`: a node misses 50 million writes; one run on 12 vCPUs of a busy machine | Ready after 56.8 s. The replicas compare equal. Over the outage, p99 was 6.3 ms at the donors (**31 ms** in the worst window) and 70.1 ms for its keys. Its own afterwards: 6.9 ms, and **16 ms** in the worst window. | 60 s, 10 ms, 72 ms | met over the outage, windows **missed** |
| `benchmarks/overload/run.sh`: twice the saturating load | Worst 10-second window: 93-95% of peak goodput, and 78% in one run on a busy machine. Read p99 after the load falls: 2.5-3.4 ms. | 80% | met |

In that run, 7,745 items failed because a node of another cluster briefly listened on the dead node's port.

If the disks of all live replicas take 100 to 300 ms per flush, as when they share one with a large compaction, reads succeed with a p99 of
[600 to 880 ms](slow-disks.md).
