# JVM options

## Problem

A read's budget is 10 ms at p99. A node's pause also stops its watermarks, so it can delay reads in other regions. All options are in
`JvmOptions`, which both the launcher and the local cluster use.

## Collector

Three one-shard clusters ran at the same time, so that they met the same noise: the standard mix at 30,000 reads/s and 900 writes/s
on 100,000 keys, 1 GiB heaps, 20 s measured after 20 s of warm-up, two rounds. The 32-vCPU machine was oversubscribed by other work
(load average 50 to 65), which inflates every pause. Pauses are the collector's safepoints in `-Xlog:safepoint` over all three nodes
and the whole run, loading included.

| Collector | Median pause, ms | Longest pause, ms | Worst-region read p99, ms | Server cores |
| --- | --- | --- | --- | --- |
| ZGC | 0.16, 0.26 | 26, 9 | 4.9, 7.6 | 1.90, 1.71 |
| G1, `MaxGCPauseMillis=5` | 20, 23 | 216, 111 | 8.4, 5.9 | 1.72, 1.77 |
| Serial, 32 MiB young generation | 10, 44 | 220, 203 | 6.1, 7.6 | 1.57, 1.68 |

At this load the read p99 does not separate the collectors; it is the machine's noise. The pauses do: a typical G1 or Serial pause
is at or above the whole read budget, and the pause rate grows with the load. ZGC is the choice, at up to a fifth more CPU than
Serial. Not measured: an idle machine, and one core per node, where ZGC's concurrent threads compete with the I/O thread.

## Start-up

Time from `./currant server` to the first `PONG` of a single empty node with a 4 GiB heap, three alternating rounds, load average 46.

| Options | Seconds |
| --- | --- |
| `-Xms` equal to `-Xmx` (chosen) | 4.1, 4.8, 4.2 |
| with an AOT cache from a training run (32 MB) | 4.8, 4.4, 4.1 |
| `-Xms256m` | 2.8, 2.9, 2.9 |

The AOT cache was expected to help and made no measurable difference, so it is not used; it would also need a training run per build.
Committing the heap at the start costs 1.4 s for 4 GiB. It stays, because otherwise ZGC commits memory in the allocating thread, under
load. That effect on latency was not measured.

## Touching the heap

`-Xms` commits the heap but does not touch it, and ZGC goes through all of it before it collects. On a virtual machine whose host
backs pages on demand, page faults took 56% of a node's busiest thread in a flash sale (15% on a calm node), and 27% of the load generator.
Now 1 GiB is touched at the start, which takes 1.1 s, and `SoftMaxHeapSize` keeps the collector within it. Faults fell below 1% of the thread.
The first version failed to start under a user's `-Xmx512m`, since the soft limit may not exceed the maximum. [flash-sale.md](flash-sale.md)
has the latencies, and the runs with Shenandoah and without speculative compilation.

## Other options

- `-Xlog:disable -Xlog:all=warning:stderr`: the JVM prints warnings to standard output by default, where they would mix with a command's output.
- Heaps stay at or below 32 GiB: at 63 GiB, ZGC warned that Linux's default `vm.max_map_count` is too low.
- `-XX:ActiveProcessorCount` gives each local node its share of the cores. Otherwise each of 48 JVMs sizes its collector and compiler
  pools for the whole machine.

## 48 nodes on one machine

`cluster start --shards 16` took 79 s at a load average of 90, `status` 3.0 s and `stop` 4.4 s. Ten seconds after the start, with no
clients, the nodes together used about 9 cores and the emulator 1; the one node sampled had 37 threads and 200 MB resident.

## Uncommon traps and a waking peer

On 12 vCPUs, the second in which a frozen node wakes has a read p99 of 20 to 150 ms at its peers, and the compilers of all three are busy then. A second freeze in the same run was milder, so the guess was
deoptimization. With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` on the nodes, that second had 62 and 83 ms in `b`, against 56 and 35 ms without. The flags were dropped. A node of the
other shard answered `INFO` 20 ms late at the same moment, which points at the shared cores.
