# Many small nodes

On 1,000 machines, 939 nodes served 2 million reads/s and 60,000 writes/s through a flash sale, a freeze and nine crashes, and kept every promise.
**Read p99 was 170 to 380 ms against a limit of 10, and 0.03% of the requests outside faults failed (limit 0.01%).**
The load machines' network [was saturated](#what-a-client-machine-can-send): at their packet rate, a bare UDP echo takes 39 ms at the median.

## Three sizes

![Throughput and read p99 against the number of nodes](many-nodes.png)

The standard mix at about 2,200 reads/s per node, with round trips of 12, 70 and 62 ms, 0.1% loss, TLS and default settings. Each column is 50 s without faults
from one run at 977d32a, after a warm-up of 60 to 80 s. The offered load was fixed, so the throughput is no maximum.

| nodes | 12 | 102 | 939 |
| --- | --- | --- | --- |
| With one core; with three | 12; 0 | 99; 3 | 900; 39 |
| Load machines, with four cores and one client each | 3 | 6 | 60 |
| Items | 1.3 million | 45 million | 100 million |
| Item reads/s; writes/s | 26,700; 800 | 227,000; 6,800 | 2,000,000; 60,000 |
| Start of a node until it serves, median and slowest, s | 25, 31 | 24, 36 | 27, 46 |
| `cluster status`, s | 1.6 | 2.5 | **7.5** |
| Loading, rows/s per shard | 8,300 | 7,700 | **2,700** |
| Read p50 in a / b / c, ms | 4.7 / 2.4 / 3.6 | 7.2 / 9.2 / 6.9 | 48 / 47 / 54 |
| Read p99 in the median 10 s, ms | **20 / 29 / 26** | **37 / 59 / 36** | **206 / 163 / 358** |
| Read p99 in the worst region's worst 10 s, ms | 34 | 254 | 489 |
| UDP echo from the load machines to their nodes, p50 and p99, ms | 3.1, 19 | 4.2, 24 | not retrieved |
| Node CPU per item read or write, µs | 115 | 116 | 113 |
| Resident memory per node, MiB | 1,480 | 1,680 | 1,480 |
| Threads per node | 59 | 51 | 59 |
| Sockets per node: clients + others | 3 + 8 | 6 + 8 | 60 + 8 |

The machines were virtual (AMD EPYC, 4 GiB per core, shared hosts whose speeds differ by up to a factor of 2), with [idle polling off](../docs/scale.md#virtual-machines).
Their traffic crossed user-space tunnels, which took 14 to 19% of a node's core beside Currant's 25%.
[Status and loading](#status-and-loading) are faster in the current code, which has not run on 1,000 machines.

## Faults on 939 nodes

```sh
./currant bench scenarios/thousand-nodes.yaml --topology conf/topology.json --hub hub1:7000 --processes 60 --seed 1   # the hub
```

[Benchmarking from several machines](../docs/distributed-benchmark.md) has the method. None of 502 million reads was stale, and all replicas compared equal at the end.
Read p99 is the median over the period's half seconds.

| period | read p99 in a / b / c, ms | failed item reads | failed writes |
| --- | --- | --- | --- |
| No fault, 50 s | 180 / 158 / 316 | 0.03% | 0.03% |
| A sale of 5,000 writes/s and 100,000 reads/s on three-core nodes, 20 s | 184 / 171 / 350 | 0.04% | 0.05% |
| A one-core node frozen for 8 s | 179 / 169 / 273 | 3 items | 0.007% |
| Nine nodes killed at once, four of them wiped, and the next 70 s | 195 / 165 / 350 | 0.03% | 0.04% |

- The killed nodes served again 29 to 44 s after their restart.
- Nearly all failed reads were in region `c`. The errors that name a shard most often name the most read one.
- The load machines' clocks were calibrated to 5.5 ms at worst, which misses the limit of 2. Reads in doubt are counted as stale.

## What a client machine can send

With hundreds of shards, nearly every read is a packet. **Measure a UDP echo from a client machine to all of its region's nodes, and keep its reads under the rate at which that meets your limit.**
On these machines that was about 5,000 a second, with four cores or eight. The large run sent 33,000.

Six client machines and 313 one-core nodes in one region, with the standard mix. Each cell is p50 / p99 in ms, as the median over the machines, from periods of 3 to 6 s.

| per client machine and second | UDP echo | Currant |
| --- | --- | --- |
| 5,000 | 2.5 / 7.1 | 3.7 / 13\* |
| 10,000 | 2.5 / 10 | 7.7 / 23\* |
| 20,000 | 8.3 / 45 | 19 / 53 |
| 30,000 echoes; 33,000 reads | 39 / 66 | 29 / 66 |
| The same to only 34 nodes | 7.0 / 20 | 6.4 / 21\* |

\* With sends always aligned; the current client ends the alignment in a queue of over 3.5 ms.

A one-core machine is itself at the limit: with no node on it, 2,200 echoes a second had p99 9.5 to 13 ms. Currant's read p99 at that rate was 8 to 26 ms per 10 s, on 24 nodes.

## Status and loading

| | 102 nodes | 313 | 939 |
| --- | --- | --- | --- |
| `cluster status --topology FILE` with TLS, on three machines with four cores, s | 1.8-2.1 | 2.1-2.6 | **3.3-3.9** |

For 939, the topology listed each of 313 nodes three times. A node costs the command 2 ms of CPU time.

| bulk writers | nodes with one core | rows/s, in loads of 2 to 4 s |
| --- | --- | --- |
| 60, each with the rows per shard that it has on 313 shards, or a fifth more | 24 in three regions, warmed up | 44,000 and 48,000 per shard |
| 6 | 313 in one region | 300,000 to 610,000 per writer |

## What one core cannot carry

**Give the nodes of the most read shards, and of any shard that will have a flash sale, at least three cores.** The large run did so for 13 of its 313 shards.

| load on a one-core node | outcome |
| --- | --- |
| About 4,000 reads/s from 20 connections | No read failed. |
| A sale of 5,000 writes/s, with 4,000 reads/s per region | 72% of the sale's writes and 38% of its reads failed. Every promise held. |
| 29,000 reads/s from 33 connections, as for the most read key at 2 million reads/s | 99% of them failed. |

On one core [`heartbeat_ms`](../docs/settings.md) defaults to 8, and the compiler inlines less. A new node still compiles for about a minute on the core that serves, so raise its load gradually.

## 48 nodes on one machine

```sh
./currant bench scenarios/many-nodes.yaml --seed 1 --duration-s 56
```

200,000 reads/s, a sale of 5,000 writes/s and two freezes of 8 s, on an idle machine with 32 vCPUs of AMD EPYC. A local cluster with over 15 nodes and under a core
for each treats them as one-core nodes. Three runs at 41678fb:

| | |
| --- | --- |
| Promises | All kept; none of 55 million reads was stale. |
| Read p99 in the worst region and 10 s (limit 10) | 6.3, 5.0 and 4.5 ms |
| Read p99 for the frozen far node's keys (limit 72) | 69, 68 and **75** ms |
| The same for the frozen near node (limit 22) | 18, 17 and 19 ms |
| Write p50 in a / b / c | 68 / 73 / 86 ms |
| Failed items outside faults | None after the warm-up. In it, while 48 JVMs compile under the full load, **61,000, 1,500** and 0. |
| Cores of all nodes | 12.9, 12.6 and 12.6 |

At da4bfa5 the cluster started in 19 s, and a minute later an idle node took 5.9% of a core and 680 MiB.
`benchmarks/many-nodes/thread-cpu.py 8 COMMAND` prints the cores by thread for every 8 s of a command.

[The journal](thousand-nodes.md) has the rehearsals and the alternatives.
