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


## Switched off

| mechanism | without it | verdict |
| --- | --- | --- |
| `RepairThrottle`, `SaturationDetector` | [Shared passes](cpu-time.md#a-second-round) scan a quarter as much, and write no buffer early. | Removed by dc55bbc. |
| The longer hold during a large flush | Core's tests and 600 seeds passed, so I removed it. `ScriptedFaultTest` then failed. | Restored by 0e2fb54. |
| `WriteThrottle` | `WriteOverloadTest` fails: another node's writer loses over a fifth. | Stays. |
| `WorkQuantum` | `LargeValueTest` fails. | Stays. |
| `ReplyCadence` | At full size it saves 1,250 of a client machine's 5,000 packets/s. | Stays. |
| The limits of `RequestInbox`, `BoundedTaskEventLoop`, `Link` and `ValueWindow`; `FairQueue`; the refusals at half the deadline and for a slow flush | Five overload, slow-disk and large-value test classes pass, and so do 300 seeds without the last. | They stay, **without a run on real nodes**. Each bounds a queue or a delay that those tests do not fill. |

The last nine were switched off in two groups, so a failure is attributed by the test's subject.

**40 remain, so the aim is missed.** The other mechanisms have signals of their own: different disks, sockets, threads and budgets. Eight are in the Java client.
