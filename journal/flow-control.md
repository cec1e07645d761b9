# Fewer flow-control mechanisms

## Problem

A review counted 47 mechanisms that pace, batch or refuse work, and the aim was half. [The first round](cpu-time.md#switched-off-in-turn) left 41, with two pairs that reacted to one signal each.

## One wait queue

`WaitingReads` kept up to 256 reads of each I/O thread in four heaps on the replica thread, and `DeferredReads` checked the rest on their own thread, with a second copy of the rules.
Now every read waits on its own thread, in one FIFO queue. The replica thread wakes a reader once per watermark, and sees a read only to ask the peers or to wait for a pending entry. Whichever thread claims the read completes it.

The limit of 256 also bounded quorum requests. `QuorumReads` had its own limits, which the table had omitted, and those are now the only ones. `benchmarks/overload/run.sh` kept 87% of its peak without it (one run, 12 cores; 83 to 96% earlier).

The change failed `adaptiveHoldAcknowledgesColdWritesEarlyAndKeepsReadsFast`, with a write p50 of 47 ms. Seeds 1 to 3 gave 18, 49 and 18 ms before it, and 47, 49 and 18 after: 45 s of calibration is marginal.
With the 90 s that `simulate-traffic` gives that policy, they gave 17, 19 and 18, and the test now uses 90.

## One rate controller

`Pacer` and `BulkRate` both lowered a rate when the peers' echoes aged. They had three baselines between them. The link's initial and lowest rates, 24 and 6 MB/s, were exactly three times the bulk rates, so bulk writes now get a third of the slowest link's rate.
Only the ceiling beside reads remains apart (`BulkCeiling`), since a controller that probes [delays 5% of the reads](bulk-writes.md#what-was-learned).

| `Pacer`, with one copy of each segment | `WriteOverloadTest`, three cases |
| --- | --- |
| The baseline is the measured round trip, which adopts a standing queue | [78% of the peak](cpu-time.md#tried-and-dropped) |
| The baseline is the minimum of 5 to 10 s | All fail. The receiver takes 5 MB/s per link, below the floor of 6; the second copy had hidden that by halving the useful rate. |
| **And the floor is 1 MB/s while the queue grows** | All pass. A link that only became slower keeps 6 MB/s. |

A window on the unadopted round trip was rejected on paper: a link that slows from 1 to 400 ms would carry 0.3 MB/s until the baseline expired.


With parities on the stream, the case with 300 ms deadlines failed again. Varying the test's capacity from 6 to 10 packets per millisecond gives 12 cases, and showed two causes:

| | cases that pass |
| --- | --- |
| As above. A queue shows two intervals late, so the rate overshot the capacity twofold. | 7 |
| The rate grows by 8% instead of 25% for 2 s after a queue | 10, and one of the others saved nothing |
| Queued and refused writes do not count toward the inbox's 256 per poll. At that pace 40,000 writes had all expired in it, for ever. | 8 |
| **Both** | 12 |

`benchmarks/overload/writes.sh --duration-s 6 --in-flight 8000,16000,16000,64000,160000,16000`, with 72d2396 on other cores at the same time. Thousands of saved writes per second in the last four steps:

| run | aeaa413 | 72d2396 |
| --- | --- | --- |
| 1 | 125, 107, 117, 112 | 110, 28, 13, 98 |
| 2 | 102, 102, 117, 135 | 92, 21, 12, 81 |
| 3 | 132, 151, 166, 169 | 136, 49, 27, 134 |

The second run's worst step is 75% of its last. Another benchmark's load varied on the other half of the machine meanwhile. A quarter of the refusal rate, or a queue target of 30 ms, gained nothing in one run each.

`benchmarks/import.sh` with 4 million rows beside 50,000 reads/s, in turn on 12 cores of a busy machine. The last two rows are from a later, busier period:

| controller | thousands of rows/s | read p99 in the worst 10 s, ms |
| --- | --- | --- |
| `BulkRate` | 271, 247 | 6.6, 4.9 |
| **Merged** | 245, 238 | 6.0, **14.8** |
| `BulkRate` | 149 | **13.1** |
| Merged, and the ceiling also falls at a first queue (not kept) | 177, 172, 171 | 9.9, **12.4**, **14.1** |

Another run of the merged controller, with 6 million rows beside two other benchmarks, had **16.8**. So the merge may delay reads beside an import; these runs do not separate that from the machine.

## Switched off

| mechanism | without it | verdict |
| --- | --- | --- |
| `RepairThrottle`, `SaturationDetector` | [Shared passes](cpu-time.md#a-second-round) scan a quarter as much, and write no buffer early. | Removed by dc55bbc. |
| The longer hold during a large flush | Core's tests and 600 seeds passed, so I removed it. `ScriptedFaultTest` then failed. | Restored by 0e2fb54. |
| `WriteThrottle` | `WriteOverloadTest` fails: another node's writer loses over a fifth. The inbox's limit was off too, and may be the cause. | Stays. |
| `WorkQuantum` | `LargeValueTest` fails. | Stays. |
| `ReplyCadence` | At full size it saves 1,250 of a client machine's 5,000 packets/s. | Stays. |
| The limits of `RequestInbox`, `BoundedTaskEventLoop`, `Link` and `ValueWindow`; `FairQueue`; the refusals at half the deadline and for a slow flush | Five overload, slow-disk and large-value test classes pass, and so do 300 seeds without the last. | They stay, **without a run on real nodes**. Each bounds a queue or a delay that those tests do not fill. |

The last nine were switched off in two groups, so a failure is attributed by the test's subject.

**40 remain, so the aim is missed.** The other mechanisms have signals of their own: different disks, sockets, threads and budgets. Eight are in the Java client.
