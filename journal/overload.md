# Overload

## Problem

At twice the saturating load, goodput must stay above 80% of its peak. It fell to 32%, and 99% of writes failed. Two feedback loops were visible at first.

1. **Waiting reads kept the gap open.** Once the gap opened, every read went to the replica thread, at about 25 µs each for timers, quorum
   requests and wake-ups. That thread then had no time for the streams. At only 100,000 reads/s the gap reached 18 s and never closed.
2. **The node paid for the excess.** Requests waited for 500 ms in its sockets, and it parsed each one in order to refuse it. Waiting
   replies filled `client_memory_mb`. Most of the answers that it did produce came too late.

## Method

Each node is pinned to one core and has one I/O thread, which the replica shares. The nodes and `bench` ran at `nice -18`. 200,000 keys, seed 1, 32 vCPUs of AMD EPYC. Other work ran on
all cores, the pinned ones included, so each figure is one noisy run. Goodput is successful reads and writes per second, in 10-second windows.

## Changes

| change | effect |
| --- | --- |
| A reader hands at most 256 reads to the replica thread. The rest wait on its own thread and are checked against each snapshot (`DeferredReads`). | Beside a bulk load, the replica thread went from 85% to 33% busy and from 1,900 waiting reads to under 100. Measured with the next row; the bulk rate was a third lower. |
| A timeout enters the timer heap only if it is still needed after 250 ms. | Removes a heap operation per request, which had been 15% of that thread. |
| A client sends at most 1 MiB that its node has not read, and refuses what waits behind that (`SendWindow`). A backlogged node is suspected after 250 ms instead of 3. | With the rows above: see the table below. Not measured alone. |
| Under a backlog, calls are refused on the caller's thread. | At 1.3 million offered, the generator's send delay p99 had been 340 ms. At 1.1 million it is now 2.5 ms. |
| Stream data that waits for the rate keeps up to 25 ms of allowance instead of 3. | A thread that polls every 20 ms could send only 3/20 of the rate, and now sends all of it (`PacerTest`). Before, the far node stayed 3 to 9 s behind and failed its reads. |

The window counts bytes that a probe's reply has not confirmed. A limit on requests in flight was rejected without a measurement: reads
at the gate and held writes are in flight for tens of milliseconds at no cost to the node, so the right limit would depend on the traffic.

| offered per second | before | first three changes |
| --- | --- | --- |
| 257,000 | 254,000 | 253,000 |
| 465,000 | 140,000 | 366,000 |
| 824,000 | 187,000 | 463,000 |
| 1,340,000 | 82,000 and 123,000 | 237,000 and 340,000 (client saturated) |
| Writes saved at 1,340,000 | 490 and 1,060 | 6,500 and 9,300 |

### The last loop

With all five changes, `scenarios/overload.yaml` still swung between 243,000 and 660,000: one node at a time fell up to 22 s behind. Deferred reads are cheaper, but not
free, and they gave no backpressure. The node kept reading requests that could only expire, so the client's window stayed open, and the core that the stream needed went to them.

| option | goodput in thousands per second, by window, at 1,442,000 offered | worst / peak |
| --- | --- | --- |
| Neither | 243, 561, 331, 351, 539, 660 | 37% |
| Give queued tasks twice the time that sockets took. The guess was that the replica's tasks waited behind the replies. | 339, 19, 14, 1, 54, 85 | 0.4%; dropped |
| **Stop reading a connection that has 1 MiB of tagged reads waiting, the oldest for 100 ms** | 522, 692, 650, 625, 532, 597 | 75% |
| The same, seed 2 | 562, 596, 642, 609, 416, 625 | 65% |

With the pause, 697 items missed their deadline instead of 3.4 million, and writes were saved in the same proportion as reads. Within 5 s of the
load falling, no request failed and read p50 was 0.35 ms. The p99 was 5 to 19 ms, on a core that the node shares with its garbage collector.

**The limit of 80% in every window is not met.** The 60 s averages are 87% and 90% of the peak, but `min_goodput_percent` reported 66% and 65%. For seed 1 its
worst window was the step at 720,000 offered. The first overloaded windows are probably slowed by JIT compilation on the node's only core, and the later dips may be other work on
that core; neither was confirmed. The next section looks into both.

## The cause of the dips

CPU time per thread was sampled every 4 s, with each node on a core that nothing else in the guest used. Other work ran on at least 16 of the 32 vCPUs. Seed 1 unless stated, one run per row.

| run | goodput in thousands per second, by window of the highest load | worst / peak | generator's send delay p99 |
| --- | --- | --- | --- |
| 37d76ae, 1.44 million offered, generator on 3 cores | 441, 513, 650, 324, 212, 287 | 33% | 19 s |
| 54ac4ba, the generator's and the nodes' heaps touched at the start | 628, 530, 514, 447, 501, 502 | 71% | 32 ms |
| b179508, 2.27 million offered, generator on 13 cores | 644, 573, 556, 654, 847, 717 | 66% | 4 ms |
| The same, nodes with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 469, 547, 635, 562, 537, 565 | 74% | 10 ms |
| 1b6db49, default flags, seed 2, nodes on cores that other work could use | 578, 595, 581, 642, 539, 507 | 77% | 15 ms |
| The same, seed 3 | 649, 648, 458, 526, 501, 542 | 71% | 14 ms |

1. **The generator caused the deep dips.** In the first row the nodes were 30 to 70% busy. With only `-Xmx32g`, ZGC kept taking new memory: 21 GB were resident for 0.5 GB of live data,
   and page faults were 27% of the generator's samples. Heaps are now touched at the start and have a soft limit. The script also left the generator on the nodes' cores.
2. **The JIT compiler competes for the first 50 s.** It took 6 to 30% of each node's only core, and in the third row the peak came once it had finished; the last two rows do not show that rise. The guess was that overload reaches branches that were compiled
   as never taken. Forbidding that speculation left the compiler at 5 to 24%, and lowered the mean from 665,000 to 552,000, so the better ratio is no gain and the flags were dropped.
3. **The machine uses up most of the margin.** A fixed loop of system calls varied from 334 to 388 rounds per CPU-millisecond between 10-second windows, which is already 86%.

In the fourth row the nodes' cores were 8 to 13% idle under overload. The pause of a connection whose reads wait for a slow peer could explain that; it was not confirmed.

**On the shared machine the limit was missed.** Goodput did not collapse, and no request failed from 5 s after the load fell. Read p99 was then 5 to 11 ms, on a core shared by all of a node's threads.
In the last two rows it was 12 to 20 ms, and p50 was 1.6 ms instead of 0.6; the cause was not examined.

## On an idle machine

`benchmarks/overload/run.sh` at d6a6a1c on 32 idle vCPUs, with no further change to overload handling, **meets the limit**. So the remaining dips came from the other work.

| seed | worst window / peak | read p99 after the load falls, worst 10 s |
| --- | --- | --- |
| 1570672087727506617 | 84.5% | 5.1 ms |
| 7588003947526648362 | 86.9% | 4.5 ms |
| 5916987997595931803 | 83.0% | 6.0 ms |
| 6414720112376718517, at 74d0ce5 with [yielding](saturation.md) | 96.2% | 4.4 ms |

## Failed runs

- Two runs gave 6,000 to 130,000 a second at any offered load. Real-time processes had taken the pinned cores: the nodes got 1.2 of their 3 cores,
  and the generator was 4 s late. They say nothing about the design, except that no promise broke.
- One run pinned the nodes before the warm-up. The JIT compiler then took 20 s of each node's only core, and goodput rose from 40,000 to 603,000 over 80 s of
  overload. The nodes are now pinned when the measurement starts.

## What remains

- Only the Java client has a window. The node's own shedding, for other clients, is unchanged. From the code: its baseline is the lowest delay of the last
  5 to 10 s, so a queue that stands for longer becomes the baseline and can grow again.
- A node that hears its peers, but lags by more than the deadline, stays ready, so its region's reads fail there. Moving them would spread an overload.
- After 30 s without a stable clock measurement, a node uses no watermarks until it has one. Starved nodes reached that state.
