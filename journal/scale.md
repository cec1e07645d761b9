# The main job on separate machines

## Problem
One `bench` process cannot send or check 2 million reads/s, and nothing had run with 400 million items or a hundred hosts.

All machines below were virtual (AMD EPYC, 4 GiB per core, MTU 60,000), with the headline round trips and 0.1% loss between regions,
client TLS, passwords and peer encryption. **Their traffic crosses user-space tunnels on the machines' own cores, and the hosts are
shared**: steal time was 0 to 70% of a core, by machine. Every figure is from one run; runs were not alternated.

## Checking from several processes
[The page](../docs/distributed-benchmark.md) has the design. The alternatives were rejected on paper:

| question | chosen | rejected |
| --- | --- | --- |
| Exchange of write logs | One hub, which is also the clock reference. It relayed 31 MB/s on half a core. | A mesh, whose links would cross the delayed, lossy or cut paths under test. Files, which need 56 bytes per read kept until the end. |
| The catalog's writes | Outside the history, with a run id in every value. A catalog is reusable, which saves six minutes a run. | In it: 400 million writes at 24 bytes in every process. |
| The stale bound | Upper bounds from counts per millisecond. | Per process: a window would span 12 times as long, and dilute a burst. |
| Clocks | The best round trip so far, aged at 100 ppm. Bounds of 1.0 to 1.5 ms in every run of the dozen. | One calibration: at 20 ppm, ten minutes add 12 ms. |

With `ack_hold=off` and `CONFIDENCE 0`, 12 nodes and 235,000 reads/s, it found 7,593 stale reads, all in `c`, and 734 in the worst window
(seed 7050725952299512815). At p = 0.999 it found 21, and 4 in the worst window (seed 4206838462893742716).

**A false alarm.** A read in doubt first counted as stale for `certain_reads` too. With two load processes in `c`, 2 of 13 million reads
broke it (seed 1947601551644944521), both of the two most read keys and answered in 2 ms. A coordinator shows its own write when it acknowledges
it, so the only slack is two local hops, about 1 ms, and the two error bounds add up to more. That explanation was not confirmed on
those two reads, whose records lack the acknowledgement's time. The check now fails only beyond doubt, and has not since;
reads in doubt still spend stale budget.

## What a packet costs
A UDP echo between two idle machines, 200 bytes:

| packets/s each way | tunnel's CPU on the echoing host | per packet | round trip p50 / p99 / p99.9, ms |
| --- | --- | --- | --- |
| 500 | 0.16 cores | 160 µs | 1.5 / 3.4 / 7.1 |
| 4,000 | 0.50 | 62 µs | 1.8 / 5.6 / 8.4 |
| 12,000 | 0.81 | 34 µs | 1.8 / 9.5 / 27 |

A node answers a read in about 10 µs here. An idle node's heartbeats alone cost the tunnel 0.25 to 0.3 cores.

## Twelve nodes
Four shards, 47 million keys, 235,000 reads/s and 7,050 writes/s: the full size's mean load per node. The hottest of 34 nodes gets about as
many reads as the hottest here at 480,000. Read p99 in a / b / c, in ms, over 20 to 40 s:

| cores | change | one load process per region | two |
| --- | --- | --- | --- |
| 2 | 2 GiB of cache, a send per 0.2 ms (7ed7fd8, ffe725d) | 137 / 151 / 37 | |
| 2 | + sends wait for the previous reply, at most 2 ms | 24 / 19 / 16 | |
| 2 | + at least 1 ms between sends; 2 ms | 22 / 19 / 14; 24 / 16 / 12 | |
| 2 | All rows cached, a touched heap, the replica on its own thread; a send per 0.2 ms | 20 / 22 / 47 | |
| 2 | + sends wait for the reply | 17 / 26 / 14 | |
| 2 | + at least 1.5 ms between sends, two runs | 13 / 11 / 8.0; 14 / 10 / 8.0 | |
| 2 | The same without writes | 11 / 11 / 7.7 | |
| 4 | Sends wait for the reply | 9.2 / 7.7 / 7.8 | 9.3 / 11 / 9.0; 11 / 8.6 / 11; 10 / 8.4 / 8.5 |
| 4 | The same at 480,000 reads/s | | 12 / 9.5 / 9.7; 9.3 / 30 / 26 (late generator) |
| 4 | No waiting | | 9.9 / 9.5 / 8.1 |
| 4 | Suspicion after 50 ms instead of 5; the same with a 1 ms wait | | 9.3 / 9.1 / 6.9; 11 / 6.7 / 7.2 |
| 4 | **A bare UDP echo during the last four runs** | | 7.6-8.9 / 7.2-8.3 / 5.3-7.1 |

Only the first four-core run met the limit in every window. On four cores the tail does not depend on the load, and lies 1 to 3 ms above
the echo's. The guess that the hot key would limit its node was wrong: twice the reads cost its I/O threads a few percent of a core more,
since the packets are the same. Four load processes on one machine (14 to 35 ms) measured only that machine.

**The cache.** With 2 GiB, 7.3 of 11.8 million rows fit, and misses took 0.2 cores and 800 disk reads a second. The default was a
sixteenth of the memory, and is now four fifths of what the heap and 1 GiB leave. It changed together with two other things, so its own gain in latency is not known.

**Loading.** Unpaced writes gave 23,000 rows/s per shard on two cores. The bulk writer gave 18,000 on four, with half of the CPU idle: the
jitter kept its pacer near the floor (4968fa7). The catalog is therefore loaded unpaced, and the far replica falls seconds behind meanwhile.

### Faults on two cores
A sale of 5,000 writes/s, an 8-second freeze, power loss on two nodes, and a destroyed node (seed 7825911091051955514). Every promise held
over 71 million reads, and the replicas compared equal. The new node had its 11.8 million rows after 67 s. **But 1.6% of the requests outside
the declared periods failed, and 4.6% inside them.** The sale overloaded `b0`, and every restarted node was saturated for 50 to 110 s: cache misses took 0.4 cores,
the compiler 0.3 to 0.4, and the thread that fills the cache got 0.1. Clients keep sending to a node that answers `BUSY`.

`max_cache_fill_wait_ms` keeps such a node `LOADING`. Two nodes were killed in one run, with the page cache dropped (seed 7620958806038177345):

| node | setting | failed item reads in its region | read p99 |
| --- | --- | --- | --- |
| `c0` | 0 | 776,000, over 80 s | failed |
| `a2` | 120000 | 0 | 20 to 57 ms |

It was off by default, because after a whole shard restarts all three would wait. [It is now on](warm-up.md#separating-the-causes).

## The full size, first attempt
102 nodes with four cores, 12 load machines with six, a hub with two; 6e605c2 on the nodes. The dozen predicted a miss of 1 to 5 ms.
`cluster status` took 2.4 s, against 2.6 s for 12 nodes. The catalog loaded in 360 s, 1.1 million rows/s. Read p50 was 7.7 / 11.8 / 8.3 ms and p99 52 / 110 / 50; 0.0013% of the requests failed.

1. **No client could connect.** A client divided its 5 s among its seeds, 49 ms for each of 102, which is too little for TLS. A seed now gets
   at least a quarter of the remaining time. The price: a client gets past only about a dozen silent seeds.
2. **The load machines' network collapsed.** Waiting for a reply bounds nothing: with several sends in flight, each reply releases another, and
   a congested round trip above 4 ms turned the rule off. Four connections had never shown it. The run was ended after 90 s.

   | rule | packets/s into one load machine | its tunnel's busiest thread | echo p99 from it |
   | --- | --- | --- | --- |
   | Wait for a reply | 56,000 to 69,000 | 98% | 770 to 1,400 ms |
   | An interval of two shortest round trips, at most 2 ms (34599b8) | 21,000 | 70 to 90% | 20 to 30 ms |
3. **The prediction was wrong: p99 was 50 to 110 ms.** The dozen reproduced a node's load, but not a load machine's: 34 connections,
   21,000 packets/s each way and 60 MB/s keep its tunnel near saturation, where the echo alone has p50 4 to 12 ms and p99 20 to 60.
   Nodes were half idle, the hottest too (I/O threads 0.29 cores, against a median of 0.22). The echo ran on one load machine
   per region, so it does not show the worst one, and does not prove that the network explains the whole tail.

The ten-minute run had seed 2, and the client of 34599b8. The run with failures had seed 4. **Its faults came 29 s later than declared**, by a mistake in
starting them, so its report's conditions and fault limits mean nothing; summed over the real periods, power loss on three nodes failed 151,000 item reads and the rebuild 16,000. A
leftover timer also froze the hottest node of `a` for the last 6 s of the warm-up and 2 s more. The hub's clock bound reached 2.3 ms in both runs,
probably because its probes share the load machines' busy tunnels.

### Steps
1. Run `cluster configure` with `--set listen_host=0.0.0.0`, and copy the build and the files to every machine.
2. Turn off idle polling. Select CUBIC on the routes between load machines, their region's nodes and the hub. Start the nodes; check `cluster status`.
3. Start the hub and one load process per machine with `scenarios/valdria.yaml --seed 1`. Later runs add `--reuse-catalog 1`.
4. Touching a 10 GiB heap took 15 to 60 s, so a fixed `--start-at` was missed twice. Read the start time from the hub's output, and schedule faults from it.

## What limits the tail
A small C program sent paced TCP requests on 34 connections, without Currant: 700 bytes out and 3,000 back per 2 ms, unless stated. Runs of 4 s.

| machine and peers | load | round trip p99, ms |
| --- | --- | --- |
| 4 cores, 12 peers | 1,700 packets/s of 100 bytes | 4.8 |
| | 17,000 packets/s, spread out; in bursts | 6.8; 5.5, with 15% less tunnel CPU |
| | 11,000 packets/s and 137 MB/s | 5.5 |
| | 17,000 packets/s beside three busy loops; at `nice 19` | 37; 25, with half a core of steal |
| 2 cores, 2 peers | 4,000 packets/s, idle polling on; off | 22; 5.5 |
| 8 cores, 34 peers (twelve machines) | 23,000 packets/s | 11-26, p50 4-12 |
| | 17,000 | 7-23 |
| | 8,500, twice as large | 6-10 on ten machines, and 16 on two with steal |

Bytes do not matter. Three things do:
1. **A machine near its core count is paused**, which looks like a CPU quota on the host. The guest's idle polling counts against it.
2. **Packets to many peers.** With 12 peers, 17,000 packets/s were harmless, and I concluded that only CPU mattered. That was wrong:
   with 34 peers, queues began at that rate. So a dozen machines again failed to predict a load machine.
3. **Other work on the host.** Steal time on the eight-core machines was 0 to 1 core, and moved among them within minutes. Three were exchanged for the quietest of nine
   fresh ones, and two of those had a third of a core of steal in the ten-minute run.

### Nodes with two, three and four cores
Twelve nodes with 2 million keys, region `a` on two cores, `b` on four and `c` on three; idle polling off; four clients per region. The regions also differ in their writes.

| client | packets/s per node | read p99 on 2 / 3 / 4 cores, ms |
| --- | --- | --- |
| 300,000 reads/s in all, two I/O threads each | 9,000-12,500 | 87 / 19 / 15 |
| 400,000, one I/O thread each; unaligned sends | 4,600 | 47 / 8.3 / 8.3 |
| The same, aligned to 2.1 ms | 4,700 | 66 / 7.1 / 9.7 |
| The same, aligned to 3.1 ms | about 4,100 | 27 / 8.0 / 9.3 |

The first row was slower with less load: under 10,000 requests/s a thread does not pace, and so held nothing. Alignment showed no gain on four connections; it was kept for the
tunnel CPU that bursts saved on 34. Two cores were 75% busy, half of it the tunnel, so the full size used three. Four would not have fit the budget.

### Fewer packets at full size
2 million reads/s. The runs differ in more than one thing and the hosts' noise changed between them, so only the packet counts can be credited to a change.

| change | `ack_hold`, seconds | packets/s into a load machine | echo p99, ms | read p50 / p99 in the worst region |
| --- | --- | --- | --- | --- |
| Sends aligned to 2.1 ms (998eee8), just after loading | `always`, 30 | 24,000 | 21-62 | 9.1 / 69 |
| A fixed 4.2 ms, and the probes of 7178922 | `adaptive`, 30 | 14,000 | 10-32 | 6.1 / 29 |
| 4.2 ms above 16 shards (48a1835), write replies deferred (4f4016a) | `always`, 600 | 10,000; 15,000 with steal | 11-40 | 7.4 / 44 |

The floor is 34 replies per 4.2 ms, 8,100 a second, and 1,100 from the hub and the echo. Write replies were 5,000 a second, one packet each. They now wait for the next read's reply,
only if the write took 30 ms and the connection has had four reads in a row within 6 ms of each other, so a closed-loop writer never waits. A later acknowledgement cannot make a read stale. The
expected cost is half an interval; write p50 was 65 / 70 / 78 ms, against 66 / 73 / 78 in the first attempt. A congested machine sends more packets, probably probes, failovers and hedges.

**The tail did not follow the packets down.** In the ten-minute run, the median 10-second echo p99 was 14 ms with under 0.03 cores of steal (129 periods), 25 ms up to 0.2 (199) and 30 ms above (354).
The quietest machine had 11 ms. Steal does not explain it all: one machine had 25 ms with 0.05 cores. Tried on three load machines each during the `off` run, without visible gain: `nice 15` for the load process,
and idle polling back on. The load process's longest safepoint was 1.3 ms, on the one machine looked at.

### Clocks
A load process kept its best round trip, which under load is rarely fast in both directions. It now intersects the bounds of all samples (4f0dc3f), which assumes nothing more.
The worst bound was 1.2 to 1.9 ms in eight full-size runs, against 2.3 before. The packet rate fell too, but the 1.9 was at the old one.

### Memory
One two-core machine had been lost, and the defaults were suspected. Resident memory was the cache in use plus 1.5 GiB, both with 1.1 GiB cached on 8 GiB and with 3 GiB cached on 12.
A full default cache would so leave 2.3 GiB of 8, and 0.8 of 4 (computed, not run); nothing was changed. One machine was lost again, during the last run, in which no measured request failed. Twelve minutes earlier no node had been above 4.6 GiB of its 12, but
the hosts held up to 86% for them, page cache included. The cause is unknown.

## The full size, second attempt
[The results](scale-102-nodes.md) have their own entry. All runs used one catalog (seed 1).

| run | seed | code |
| --- | --- | --- |
| `adaptive` | 1792026017639425489 | e5e38ae, with the interval fixed at 4.2 ms |
| `off`, then `CONFIDENCE 0` | 8526554137475115249 | The same, with a first version of the deferred replies |
| Ten minutes; failures; 4 million; ramp; estimator profile | 2; 4; 5; 6; 7 | dfdbe3c with the changes of 48a1835 and 4f4016a |

- The runs other than the ten minutes gave the load processes a heap of 6 or 7 GiB, to start sooner. The profile run had read p99 21 / 39 / 46 ms.
- Every fault fell inside its declared period. The cut began 4.8 s after its period did.
- One run was wasted: a client from e5e38ae on probes with `HEALTH`, which the older nodes lacked.
- A load process fails reads for its first seconds, most of them on the hottest shards, whether or not the nodes were restarted. The warm-up hides it.
- **The sale key** had a half-second p99 of about 20 to 70 ms, and 150 ms or more from 7 to 10.5 s into the sale, and again near its end. Its nodes' packets doubled, their compilers took 0.2 to 0.3 cores
  meanwhile, and they had under one core idle. That the compiler caused it was not confirmed by a profile.
- The ramp ended in the clients. `bench` gives a load process a third of its cores as I/O threads; with more, the nodes' limit might show.

### For the next attempt
[It has been rehearsed](scale-rehearsal.md). Use hosts on which a loaded echo has p99 under 6 ms. On these, even the bare network at 8,500 packets/s takes 6 to 10 ms, and a read also waits up to 4.2 ms to be sent. Not tried: fewer and larger
nodes, which would cut a client's packets and the interval; and two-core nodes at full size.
