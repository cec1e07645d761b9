# Faults and the flash sale on separate machines

## Problem
On one machine, a killed process keeps its page cache, all nodes share one clock, and an emulator stands in for the links.
None of that tests `fdatasync`, the clock bounds or the kernel's TCP.

## Method
Three virtual machines with 4 vCPUs (AMD EPYC) ran one node each, and a fourth with 8 vCPUs sent all load. The network added round
trips of 12, 70 and 62 ms (the nodes measured minimums of 10.4, 68.4 and 60.0) and 1% loss each way, at an MTU of 1,500. **All traffic
crossed tunnels that use the machines' own cores, and their CPUs vary between machines and runs.** From the load machine, `ping` took
1.4 to 2.3 ms at p50 and 5 to 9 ms at p99, so these machines cannot confirm the 10 ms limit with any margin.
Peer encryption and `AUTH` were on in every run but the first.

```sh
./currant cluster configure --output-dir conf --data-root /mnt/data --region a=HOST_A --region b=HOST_B --region c=HOST_C
./currant server --config conf/a0.conf                                    # on each host, with ack_hold added to the file
./currant bench faults.yaml --topology conf/topology.json --start-at TIME
```

`faults.yaml` has one shard, 200,000 keys, the standard mix at 50,000 reads/s and 1,500 writes/s (0.6 cores of a node; the tunnels
need more), `compare_replicas: true`, and one `declared` fault per row:

| seconds | fault |
| --- | --- |
| 10-34 | `a` loses power (unsynced writes are dropped) and is started 8 s later. Its marker directory is removed, as a reboot would. |
| 40-64 | The same for `c`, with the marker kept. |
| 70-94 | All three lose power within 3 s, and are started without markers. Declared without a node. |
| 100-119 | `a`'s wall clock steps +10 s, and 10 s later -10 s. |
| 120-159 | `c`'s steps -10 s and +10 s, then +20 ms for 15 s. |
| 170-199 | `b`'s disk is limited to 20 operations/s for 22 s: flushes take 150 ms. |
| 210-239 | `c`'s is limited to 10 beside `dd oflag=dsync`: flushes take 550 ms or more. Runs 1 and 2 used 200 and no `dd`. |
| 250-339 | `a`'s data disk is full for 70 s (`fallocate`, then `cat /dev/zero`). |

The load machine was 2 ms from every node. Each node's `addresses` for the other regions therefore pointed at a `LinkEmulator` on the
load machine, which added the link's delay, without loss, to the clients' failover connections. Traffic among nodes did not pass it.

## Results
Every run kept all six checks, and its replicas compared equal. No node needed more than a start or free space. Requests that failed
while a quorum served were writes in flight at a fault's start, apart from the slow disks in runs 3 to 5 and the second after a total
power loss. Every run missed at least one read latency limit.

| run | commit | `ack_hold` | seed | dynamic reads | stale | worst window | failed with a quorum | read p99 outside faults: a, b, c |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1: no encryption, BBR | 44e77af | always | 4695603558684151883 | 17.9 M | 0 | 0 | 851 requests, and failure 2 | 371, 307, 14.0 |
| 2: BBR | b17eb80 | off | 3666446073533339918 | 17.8 M | 40 | 6 of 100 | 78 | 25.2, 14.3, 79.4 |
| 3: combined faults | b17eb80 | always | 2896619241408628325 | 11.2 M | 0 | 0 | 205 | 8.7, 7.7, 6.2 |
| **4** | fdc0d8c | always | 7096114846040714181 | 17.2 M | 0 | 0 | 241 of 7.0 M | 19.8, 14.6, 8.2 |
| **5** | fdc0d8c | off | 6068409779178511629 | 17.0 M | 20 | 4 of 100 | 386 of 7.0 M | not valid; see below |
| **6** | 0756280 | always | 6685806449126588531 | 17.8 M | 0 | 0 | 276 writes | 6.9, 8.1, 6.7 |
| **7** | 0756280 | off | 5212886959423608551 | 17.8 M | 31 | 4 of 100 | 475 writes | 6.4, 6.2, 36.6 |

Runs 6 and 7 were on new machines, at an MTU of 60,000 and without client TLS. No request failed outside faults, and no read while a
quorum served. After the total power loss all three served about 8 s from the start command. Run 6 met the read limit outside faults in
every window, and missed the one for a faulty node: 35 against 22 ms at `b`, under its 150 ms flushes. Run 7 missed both in `c`, as `off` does.

Run 3 had other faults: 55 s at 10 operations/s and 1 MiB/s; a power loss and a start with the disk full; and a total power loss after
which `a` started 10 s behind and `c` 10 s ahead. In run 4, `ping` to `b` rose to p99 11 ms from second 160 on.
Run 5 **missed `error_percent`** (3.72%): `b`'s JVM needed 17 s to start after the total power loss, so two replicas served only from second
97.9, and the declared period ended at 94. All those errors fell in the window of that outage. In its other windows without a fault, read p99 was
7 to 44 ms in `a`, 9 to 61 in `b` and 38 to 116 in `c`, where 29% of the items were estimated; `ping` had p99 10 to 13 ms. Under its 550 ms flushes,
276 writes failed, 2.5% of that region's.

| fault (run 4) | failed requests | back after |
| --- | --- | --- |
| Power loss on `a`; on `c` | 39; 40 writes | 13.8; 8.5 s from the start command. The catch-up took 1.3; 1.4 s, and the rest was the JVM and storage on a cold page cache. |
| Power loss on all | All, for 21 s | 14 s from the start command, 1.1 s after the last node opened its disk |
| Clock steps | 0 | No effect on reads |
| 150 ms flushes | 0 | That node's writes took 300 ms at p50. |
| 550 ms flushes | 131 writes, 1.2% of that region's while it lasted | Most of its writes moved to `b`: p50 153 ms. |
| Full disk | 31 writes | 4.6 s after space was freed. The node left 15 s after the disk filled, at the end of its preallocated log. |

### Clock skew and the hold
The wall clocks drifted apart by about 20 ppm. A skew beyond the one-way delay is impossible as link asymmetry, and is ignored; a
smaller one is charged in full. **So 30 ms of skew costs more than 10 s does.**

| `c`'s clock minus `a`'s | hold from `a` to `c` | write p50 in a, b, c |
| --- | --- | --- |
| 10 s, 50 ms (ignored) | 40.5 ms | 50, 54, 67 ms |
| 30 ms | 70.8 ms | 73, 65, 67 ms |

Under `off` the same skew widens `c`'s gap instead: its read p50 was 49 ms at about 12 ms of skew, and 36 ms while the skew was ignored.

### Flash sale
`scenarios/sale.yaml` with one shard, 200,000 keys and a quarter of the standard traffic; the sale key kept its 5,000 writes/s and 20%
of reads. `ack_hold=always`, 1% real loss, commit fdc0d8c. In both runs all promises held, no request failed and no read was stale.

| seed | sale key read p99: a, b, c | all other reads | paths | generator's send delay p99 | `ping` p99 |
| --- | --- | --- | --- | --- | --- |
| 8023713851658909005 | 10.9, 11.4, 9.7 ms | 22.7, 20.2, 19.8 ms | 100.0% `watermark`; 188 estimates in 4.2 M | 8.3 ms | 8.3 to 9.1 ms |
| 6418965888086951576 | 22.1, 65.3, 86.5 ms | 31.1, 42.2, 64.0 ms | sale key 97.1 to 99.2% `watermark`, the rest `quorum` | 7.3 ms | 9.9 to 10.7 ms |

In the first run, other reads had p99 6 to 12 ms during the sale and 18 to 34 ms before and after it, for no known reason.
In the second, every sampled gap in `b` and `c` was negative, so the streams kept up. Yet the sale's writes in `c` took 129 ms at p50, a second round trip,
against 69 ms in the first run. The guess was sessions that carried another region's clock after false suspicions; the next section refutes it.
**The transport is confirmed for correctness at 1% real loss. The 10 ms limit is not: both runs missed it.**

### Why the sale had runs at 70 ms
New machines of the same sizes, at an MTU of 60,000 and without client TLS; the same scenario with `--warm-up-s 15 --duration-s 40`.
A TCP connection attempt from the load machine, which involves no Currant process, took 2 ms at p50, 4 to 8 ms at p99 and up to 23 ms.
The generator's own send delay had p99 4 to 8 ms, and counts as latency.

False suspicions are real there: each client had up to 28 in 10 s, and sent up to 5,200 requests to another region. But they are not the
cause. With the probe timeout raised from 3 to 200 ms, in alternation, the latency was the same. What separated the runs was a log line:
"The local clock lost 2 ms, or the link became faster". A link's shortest delay fell by 2 to 4 ms about once a minute, the offsets were
void for 0.3 s, and 1% of the sale's reads took a quorum read of 62 ms. Writes then need a round trip before their stamp too.

| build | sale key read p99 in the worst region, per run (ms) | runs with quorum reads | such log lines |
| --- | --- | --- | --- |
| 54ac4ba | 66.6, 68.1, 17.4 | 2 of 3 | 11 in these six runs |
| The same, probe timeout 200 ms | 69.6, 21.6, 18.8 | 2 of 3 | |
| A rise is allowed back to the best measurement of 30 s | 89.1, 21.5, 77.3, 18.7, 17.2, 16.3 | 2 of 6 | 4 |
| **A rise of up to 8 ms is allowed (9980954)** | 93.2, 18.7, 13.1, 13.4, 20.0, 16.2 | 0 of 6 | 0 |

The first attempt assumed that a measurement had adopted a queue which then ended. But links also reached new minimums. The second is
simpler, and still safe for a client that sends its clock: a stop that short lowers the peer's echoed sample, so nothing confirms the clock.
The last two builds also have later changes to the write path. Every run kept all promises, with no failed request.

The 11 to 22 ms that remained were about the sum of the network's and the generator's tails. At 0756280 the generator's send delay
has p99 0.3 ms, and three runs of the whole scenario gave:

| seed | sale key read p99: a, b, c | other reads | worst 10-second window |
| --- | --- | --- | --- |
| 611671223941606125 | 49.9, 7.6, 3.9 ms | 5.4, 6.0, 3.4 ms | 69.6 ms |
| 4816220398374040697 | 6.8, 5.5, 3.4 ms | 5.5, 5.3, 3.3 ms | **7.6 ms** |
| 9036564862727048068 | 5.9, 9.9, 6.9 ms | 5.2, 6.6, 5.3 ms | 21.1 ms |

**One of three runs met the 10 ms limit in every window.** The first sale after the nodes' start was slow in one region all three times
(89, 93 and 50 ms), with no quorum read. Code that is not yet compiled for a hot key is the guess; it was not profiled.

## What failed
1. **Clients near every region.** Without the added delay, reads in `c` had p50 19.7 ms at a negative gap; with it, 1.7 ms. The likely
   cause: a hedged read brings back `b`'s clock 29 ms before `b`'s stream does, the session's next reads wait for it, and are hedged in
   turn. A client outside all regions could meet the same.
2. **The first seconds after a total power loss (run 1).** The clients' waiting reads all reached the first serving node at once. Its gap
   stayed at 1 to 2 s for 5.5 s, and the nodes failed 336,000 reads. The replica thread ran queued tasks without reading its socket.
   With that loop bounded (run 2), they failed 1,063, in the first second.
3. **BBR on client connections.** In about half of the 10-second windows, one region had read p99 of 30 to 80 ms at a negative gap.
   The first guess, stalls of the tunnels, was wrong: `ping` stayed under 15 ms in those windows. `ss -ti` showed the reply connection at
   `cwnd:4` for 200 ms with up to 285 KB unsent, which is BBR probing for its minimum round trip. The deployment guide recommended BBR
   for the whole host. With CUBIC on the routes to the clients, p99 outside faults in `a` and `b` was 8.7 and 7.7 ms (run 3), against
   25.2 and 14.3 ms with BBR on the same build (run 2, under `off`) and 30.8 and 20.6 ms (40 s under `always`, with a late generator).
   These were single runs, not alternated. The guide now selects BBR per route.
4. **A disk that is slow but not stalled.** A coordinator refused writes only while a flush was over 500 ms old. With real flushes of
   300 ms, its writes took 520 ms at p50. With 700 ms in the simulation, 698 of about 1,000 ended as `UNKNOWN` beside two healthy replicas.
   It now refuses a write if the last flush predicts a wait of over half its deadline, and under 70 do. A fixed threshold was rejected
   on paper: with every disk slow, it would refuse even writes with long deadlines.
5. **Reads behind a slow disk (run 3).** With 300 ms flushes, read p99 at that node was 440 ms. Later builds no longer let an unflushed
   entry gate reads, but this is not fully solved: with 550 ms flushes, one window of run 4 had p99 240 ms, and in the run without a
   report, reads stalled every 5 s and the node failed 1,106 items. The stalls coincided with the node's own unflushed writes. Not
   confirmed: those hold `visibleThrough` back, and the sessions carry other regions' clocks once their writes fail over.
6. **The log.** After a restart it said "Serving after 418 ms" three times before the disk was open; those were the warm-up's replicas.
   State changes now name the node and what it waits for.
7. **`compare_replicas` sent no password**, which cost one whole run (`always`, with the first build after run 3) its report.

When a node with a full disk reopened within a second, writes in all regions once took 520 ms. The likely cause is that a new
incarnation's clock starts 1 s past its disk, and votes then wait out the version order's 500 ms.

## Snapshots with BBR, up to release 72d2396

With BBR, a snapshot crossed a link with a 70 ms round trip, 1% loss and
1 Gbit/s at about 90 MB/s, and at 100 MB/s with the last values of `net.ipv4.tcp_wmem` and `net.ipv4.tcp_rmem` raised to 33554432.
