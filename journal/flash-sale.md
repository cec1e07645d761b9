# The flash sale's latency

## Problem
With 20,000 writes/s on a key that draws 20% of the reads, a region's reads and writes were late by hundreds of milliseconds, or failed
([acknowledgement-hold.md](acknowledgement-hold.md)). The suspects were the client's I/O thread and deoptimization. Both guesses were mostly wrong.

## Method
Two shards, 200,000 keys, 200,000 reads/s, 1% loss, 12 s of warm-up; the sale runs at 5,000 writes/s for 5 s and at 20,000 for 12 s.
The cluster, the emulator and the generator had 16 of 32 vCPUs, and other work ran on the rest. One run per row, so only large steps count.
What found the causes: each thread's run time and run-queue time from `/proc`, and a CPU profile **with kernel frames**, cut into one-second slices.

| step | evidence | sale key: failed reads, or p99 in a / b / c |
| --- | --- | --- |
| Start (37d76ae) | No replica thread among the busy ones: with 2 cores per node, it shared the I/O thread, at 96%. 56% of that was page faults. | 13 to 34% failed |
| 1 GiB of heap, touched at the start | Faults under 1%; the thread still at 80 to 84%. | 0 to 3.8% failed |
| The same with generational Shenandoah on huge pages | No less CPU (7.1 cores against 6.6). Dropped. | 0 to 2.3% failed |
| The same with ZGC and `PerMethodTrapLimit=0` | The surge had caused about 40 deoptimizations in 2 s. Without speculation the episodes stayed. Dropped. | 0.9 to 2.2% failed |
| A thread of its own for the replica (still without speculation) | Replica 60%, I/O 38%. | 5.9 / 6.7 / 56.6 ms |
| Fewer wake-ups and cheaper pending entries (738f105), with speculation again | Replica 40%; all nodes 5.0 cores against 6.7. | 2.2 / 2.6 / 2.3 ms |

The last row also has the client's coalescing of I/O iterations ([client-io.md](client-io.md)), which landed in between. The parts of 738f105 were not timed one by one.

## Why one shared thread collapses
An open gap makes reads wait, a waiting read costs several times a direct one, and that work delays the packets that would close the gap. On one thread
this feeds itself from about 80% utilization. On its own thread, the replica goes on applying watermarks however many reads queue. Sharing had been
chosen to save hand-overs on small nodes; it is removed, since no user would want it.

## Wake-ups
At only 1,500 writes/s the replica thread used 35% of a core, nearly all of it per wake-up rather than per write: each write, each flush and a
heartbeat every millisecond woke it. Now a write waits for the next poll if others preceded it, flushes are 1 ms apart, and the extra heartbeat is sent only
above 16 KiB of data. **The cost is write latency:** p50 from `a` went from about 49 to 51 ms at 1% loss.

## Pending entries
Each entry entered a tree by version, a tree by key and a hash set. The tree by key alone took 15% of a coordinator's thread. One coordinator's versions arrive in
order, so a queue per coordinator gives the lowest; and only a waiting read searches by key, so that tree is filled on demand. Per-key linked lists were
rejected on paper: after a freeze, two streams interleave tens of thousands of versions of one key, and insertion would be quadratic.

## Confirmation
37d76ae against ef401a6, alternately on an idle 32-vCPU machine, `scenarios/sale-20000.yaml --warm-up-s 12 --duration-s 50 --keys 200000`:

| commit | sale key's p99 in the worst region, ms | failed reads | server cores |
| --- | --- | --- | --- |
| old | 270, 165, 313 | 9,519, 2,218, 8,098 | 6.6 to 6.8 |
| new | 1.5, 1.3, 1.3 | none | 3.9 |

The costs: read p50 rose from 0.28 to 0.56 ms (the client's coalescing), and write p50 by 3 to 4 ms.

On the shared machine, 19 of the 21 runs of `benchmarks/hot-keys/run.sh` (94deb89) met the read limit. `sale-20000` had 52 ms and `reprice` 34 ms in their worst window, at a load
average near 50; at ae7309a and about half that load they had 7.3 and 7.0 ms. `reprice` was slow in its first second, which suggests deoptimization; it was not profiled.

## Open: failover over a lossy link
In `sale-freeze`, reads of the frozen node's keys have a p50 of 170 ms. They cross the 62 ms link on one TCP connection at thousands of segments a second, so at 1% loss it is always
waiting for a retransmission. Spreading them over several connections, or forwarding them as datagrams, would help; neither was built.

## The README's picture

`benchmarks/hot-keys/plot.py` (Python with Matplotlib) draws the README's picture from three results. Each is one run of this command:

```sh
./currant bench scenarios/sale.yaml --keys 200000 --warm-up-s 12 --duration-s 42 --json sale.json
```

| column | further options | standard reads in `c`, p50 / p99 | sale key in `c`, p50 / p99 | stale reads, worst window | standard writes from `a`, p50 |
| --- | --- | --- | --- | --- | --- |
| left | | 0.69 / 3.3 ms | 0.71 / 3.7 ms | 0 | 51.7 ms |
| middle | `--set ack_hold=off` | 31.9 / 37.4 ms | 33.5 / 42.5 ms | 2 | 19.6 ms |
| right | `--set ack_hold=off --confidence 0` | 0.60 / 3.2 ms | 0.59 / 3.1 ms | 23,901 | 19.6 ms |

The runs had 16 of 32 vCPUs of AMD EPYC, with other work on the rest. Every promise held in all three.
