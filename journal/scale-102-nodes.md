# 400 million items on 102 nodes

The results of [the second attempt](scale.md#the-full-size-second-attempt), without a near cache or read replicas.

Currant carried 400 million items on 102 nodes, and kept every promise at 2 million reads/s, at 4 million, in overload and through failures.
**It missed the 10 ms read limit on these machines: p99 was 30 to 44 ms at 2 million reads/s, where a bare UDP echo took 11 to 40.**

## Hardware

| | machines | cores each |
| --- | --- | --- |
| Nodes | 102 | **3**; two [were not enough](#twelve-nodes) |
| Load | 12 | 8 |
| Hub | 1 | 4 |

They were virtual machines with AMD EPYC cores and 4 GiB per core, on shared hosts. The regions were 12, 70 and 62 ms apart with 0.1% loss. The MTU was
60,000 bytes; datagrams among nodes stay under 1,400. Client TLS, passwords and peer encryption were on, and all other settings were the defaults.
The guests' [idle polling](../docs/scale.md#virtual-machines) was off. Three load machines with much steal time were exchanged before the runs.

All traffic crossed user-space tunnels on the machines' own cores. They took 0.7 cores of the hottest node, and Currant 0.5.
"Echo" is a UDP round trip from each load machine to its region's nodes during the run: each machine's median 10-second p99, as a range over the machines.
Each figure is from one run, and `a / b / c` are the regions.

## Ten minutes at full size

```sh
./currant bench scenarios/valdria.yaml --topology conf/topology.json --hub hub1:7000 --processes 12   # the hub
```

[Benchmarking from several machines](../docs/distributed-benchmark.md) has the method. The load was 2 million reads/s and 60,000 writes/s.

| | a | b | c |
| --- | --- | --- | --- |
| Read p50, ms | 6.6 | 7.4 | 6.7 |
| Read p99, ms (limit 10) | **44** | **38** | **30** |
| The same in the best and worst 10 s | 31, 64 | 25, 156 | 22, 42 |
| Echo p99, ms | 11-40 | 25-31 | 19-27 |
| Write p50 / p99, ms | 65 / 103 | 70 / 98 | 78 / 101 |

- No measured request failed, and none of 1,260 million reads was stale. The clocks were calibrated to 1.7 ms (limit 2).
- The load machines lost up to 0.56 cores to their hosts' other work. Echo p99 was 14 ms in the periods with under 0.03 cores of steal time, and 30 ms above 0.2.
- The median node had 1.3 of its 3 cores idle, and no node's resident memory passed 4.6 GiB.
- Loading the catalog took 520 s, and `cluster status` 2 s.

## Hold policies

| `ack_hold` | `always`, 600 s | `adaptive`, 30 s | `off`, 65 s |
| --- | --- | --- | --- |
| Read p50, ms | 6.6 / 7.4 / 6.7 | 5.8 / 5.5 / 6.1 | 6.0 / 7.5 / 37 |
| Read p99, ms | 44 / 38 / 30 | 28 / 29 / 27 | 18-34 / 34-116 / 70-73 (10-second windows from 30 to 60 s) |
| Echo p99, ms | 11-40 | 10-32 | 11-44 |
| Write p50, ms | 65 / 70 / 78 | 57 / 61 / 74 | 24 / 26 / 77 |
| Path `estimate`, % of items | 0.5 / 0.4 / 0.5 | 0.4 / 0.4 / 8.3 | 0.7 / 0.7 / 44 |
| Stale reads; in the worst 100,000 (limit 100) | 0; 0 | 16; 2 | 172; 4 |
| Estimator, % of the CPU time for reads | 1.4 / 1.0 / 1.0 | 2.1 / 1.9 / 3.8 | 1.2 / 1.1 / 2.3 |

Every promise held under each. At most 0.1% of the items took path `quorum`, and the rest `watermark`. The `off` run had no warm-up, and 0.17% of its requests failed,
nearly all in the first 5 s. The estimator's cost is from a further run with one shard per policy, and rests on 37 to 226 samples per node.

**The checker sees staleness at this size.** In 10 s under `off` with `CONFIDENCE 0`, it found 53,430 stale reads, all in `c`, and 2,578 in the worst window.

## More load

Writes were 3% of the reads. Every promise held at every rate.

| offered reads/s | seconds | successful reads/s | failed items | read p50, ms | read p99, ms |
| --- | --- | --- | --- | --- | --- |
| 3 million | 10 | 3.00 million | 0 | 7.0 / 7.0 / 7.4 | 55 / 53 / 39 |
| 4 million | 60 | 3.99 million | 0.24% | 7.6 / 8.7 / 9.4 | 79 / failed / 66 |
| 5 million | 20 | 4.67 million | 7% | 18 to 80 | failed |
| 6 million | 10 | 4.63 million | 23% | 350 to 450 | failed |
| 8 million | 10 | 4.14 million | 48% | over 600 | failed |

At 4 million, echo p99 was 10 to 51 ms, and **0.33% of the requests failed (limit 0.01%)**. 99% of those were in `b`, where one load machine lost a core to
its host, and two nodes 0.7 each. **Throughput ends at 4.7 million reads/s, in the load machines:** each one's two client I/O threads were 90% busy at
390,000 reads/s, while the busiest nodes had 0.9 cores idle. The nodes' own limit was not reached.

## Failures

One run of 295 s at 2 million reads/s. **Every promise held**, none of 634 million reads was stale, and all replicas compared equal at the end.
The latency limits were missed, with and without faults; echo p99 was 14 to 34 ms. Read p99 here is the median over the period's half seconds.

| period | read p99, ms | failed item reads | failed writes |
| --- | --- | --- | --- |
| No fault, 10 s | 29 / 21 / 27 | 0 | 0 |
| A sale of 5,000 writes/s and 5% of the reads, 25 s | 35 / 24 / 31 | 1,892 (0.004%) | 82 |
| The hottest node of `a` frozen for 8 s | 37 / 25 / 28 | 0 | 50 |
| Power loss on one node in each region, and the next 53 s | 31 / 28 / 76 | 0 | 154 |
| Region `c` cut off for 13 s, and the seconds around it | 39-54 / 27-29 / failed | In `c`, with explicit errors, until 1.5 s after healing; 156 elsewhere | The same; 143 elsewhere |
| A node of `b` destroyed and rebuilt, 144 s | 23 / 25 / 25 | 0 | 39 |

- Reads of the faulty node's keys had p99 78 ms in the freeze and 106 ms in the rebuild (limit 22), and all other reads 27 to 31 ms (limit 10).
- **Reads of the sale key had p99 362 / 259 / 154 ms** over the whole sale, mostly from four slow seconds. The cause is not established.
- The new node served from its own copy of 11.8 million rows 42 s after its start.

## Twelve nodes

Four shards, 2 million items, 400,000 reads/s, 7,050 writes/s and four clients per region, so that each node has more reads and packets than the mean at full size.
Three runs of 20 s; [the journal](scale.md) has the rest.

| cores per node | read p99, ms | echo p99 in the first run, ms |
| --- | --- | --- |
| 2 | **27-66** | 13-16 |
| 3 | 7.1-8.3 | 5.0-5.9 |
| 4 | 8.3-9.7 | 4.8-5.4 |

## Packets

A packet costs these hosts 30 to 160 µs, and a read costs a node about 10. So a busy Java client sends in bursts, here every 4.2 ms,
and a node sends the reply to a slow write with the next replies to reads. A load machine with 167,000 reads/s then receives
10,000 packets/s, and up to 15,000 while its host is congested. A node receives 3,200. Use one client per machine, since each client sends its own packets.
