# CPU time of the replica and log threads

## Problem

Under one shard's share of the standard mix, three nodes used 1.5 cores, of which the replica and log threads took 0.57. They woke 3,600 times a second per node, for writes that the hold delays by 50 ms anyway.
`benchmarks/cpu-time.sh` gives each thread's time: standard is 50,000 items read and 1,500 written per second, write-heavy is 15,000 of each.

## Roofline

A C loop that sleeps 4 ms and then does one thing, in a virtual machine on AMD EPYC, one run:

| step | CPU time, µs |
| --- | --- |
| Wake up | 45 |
| Write and flush 2.5 or 25 KB, which sleeps three more times | 175 or 210 |
| The same with `O_DIRECT` and `O_DSYNC` | 210 or 155 |
| Send a datagram to a sleeping receiver | 40 |
| Each further one; with segmentation offload | 5; 2 |

One interval needs a flush, two sends and six wake-ups: the timer, the log thread, its completion, two packets and the acknowledgements. That is 525 µs, however few writes it carries.
Only a longer interval lowers it, and a write waits half an interval at its coordinator and half at its voter. At 5.9 ms, three nodes need 0.27 cores; they use 0.31.

## Design

The flush and the heartbeat had separate timers, of 1 and 2 ms. They now share one interval, and the heartbeat leaves when the flush ends. The interval is a twelfth of the longest round trip.
Each watermark reaches further by the extra time, as an idle shard's did already, so `HeartbeatPolicy` replaces the idle detector, the sparse flushes and `PollBatching`.
Whatever makes over 0.5% of the reads wait restores 2 ms. That one signal covers loss, quorum reads and imported tokens.

Java client, 8 vCPUs for the cluster on an idle machine, medians of three runs in turn with 72d2396. Each cell is standard / write-heavy. The totals include 0.03 to 0.24 cores of compilation.

| | all threads, cores | replica | log | read p99, ms | write p50, ms |
| --- | --- | --- | --- | --- | --- |
| 72d2396 | 1.50 / 2.15 | 0.37 / 0.84 | 0.20 / 0.27 | 1.15 / 1.21 | 54.2 / 56.0 |
| One interval of 2 ms | 1.51 / 1.93 | 0.41 / 0.70 | 0.19 / 0.21 | 1.12 / 1.21 | 51.6 / 53.3 |
| **A twelfth of the round trip** | 1.36 / 1.63 | 0.21 / 0.50 | 0.10 / 0.11 | 1.35 / 1.73 | 55.6 / 58.6 |
| A tenth, and any wake-up in its second half flushes | 1.24 / 1.61 | 0.21 / 0.49 | 0.11 / 0.13 | 1.19 / 1.62 | 56.5 / 58.8 |

A plain tenth gave a write-heavy p50 of 60.7 ms, too close to the limit of 5 ms more. With `heartbeat_ms=8` alone, 72d2396 had 67 to 74 ms in one run.
**This alone misses half of a node's time:** the I/O threads took 0.62 to 0.67 cores before and after.

## Switched off in turn

| mechanism | without it | verdict |
| --- | --- | --- |
| `PollBatching` | A saturated core read 0.94 to 1.09 million items per CPU-second, against 0.86 to 0.99. No writes; one process each, on a busy machine. | Removed by 90f6c74. |
| `IdleScheduling` | The same goodput under write overload, in three runs each. They had little compaction. | Removed by 1a0e4a2. |
| `SlowFlushDetector` | `GroupCommit` already timed each flush. | Merged by 1a0e4a2. |
| `TimeSlices` | Beside a busy loop on each core, read p99 was 2.9, 2.9 and 4.7 ms, against 3.1, 2.2 and 2.1. | Stays. |
| `BulkRate`, `Pacer` | Not measured. One limits admission at 4 ms of queue, the other a link at 10 ms. | Not merged. |

## Tried and dropped

- **No second copy on a link without loss** (`Redundancy.MIN_LOSS` of 1e-5). Datagrams are 46% of the write-heavy replica thread, and its time fell from 0.60 to 0.47 cores in three runs. But the stream then overran a slow receiver for longer:
  `WriteOverloadTest` fell to 78% of its peak. Lowering `Pacer` to the delivered rate passed at one interval, and gave 72% at another. The pacer needs a window that follows the receiver first. This is the largest gain left.
- **Writing rows to RocksDB every 500 ms instead of 100.** The row writers fell from 0.13 to 0.03 cores, but anti-entropy scans, which write the buffer first, rose from 0.06 to 0.12. From 8 MB/s on, ordinary writes would also count as a bulk load.
- Direct I/O and segmentation offload were not built, on the figures of the roofline.

## Wrong guesses

- That any bulk write should restore 2 ms. A trickle of them kept the shard there; only those that wait for their rate do now.
- That every waiting read should count. On a busy machine one stall cost seconds of fast heartbeats, which prevent no stall, so one check counts at most 3% of its reads.
- That the hold can always cover the interval. At `max_hold_ms` it cannot, and the gap would grow.

## A second round

At e8b4018 a node used 0.62 to 0.77 of 72d2396's time. The profiles were flat in Java, where no method had over 3%:

| thread, mix | largest parts |
| --- | --- |
| Replica, write-heavy | Sending datagrams 32%, receiving them 14%, applying records and flushes 21% |
| Replica, standard | Sleeping and waking 22%, five times per interval; sending 21%; receiving 17% |
| I/O, RESP | `send` 46%, of which 24 wake the client; `recv` 16%, of which 9 send an acknowledgement; sleeping and polling 18% |
| Row writers | The memtable's skip list, 63% |

Each change, in cores of three nodes. One run per figure, beside its control; † marks a busy machine.

| change | threads, mix | before | after |
| --- | --- | --- | --- |
| Segmentation offload for a peer's datagrams † | Replica, write-heavy | 0.90 | 0.77 |
| That and [no second copy without loss](flow-control.md#one-rate-controller); the control is e8b4018's run | Replica, write-heavy | 0.63 to 0.71 | 0.51 |
| Rows buffered for 2 s instead of 0.1 † | Row writers, write-heavy | 0.26 | 0.10 |
| The voters share one anti-entropy pass; the control is 72d2396 | Repair and donor, standard | 0.11 to 0.14 | about 0.02 |
| `poll_interval_ms` of 1.15 instead of 0.7, for 0.4 to 0.8 ms of read p99 | I/O, standard, Java / RESP | 0.46 / 0.68 | 0.36 / 0.58 |

The longer buffer had failed before because each scan wrote it early. A scan needs only rows that settled 5 s ago, so it now leaves younger buffers alone. With 50,000 keys, part of its gain is rows that are overwritten in the buffer.
Each node had scanned every row four times per pass: for each peer, and for each peer's request. Now one scan serves all peers, and a request moves the donor's own cursor. A pass takes as long as before.

### Tried and dropped

| design | cores, standard / write-heavy | write p50, ms | verdict |
| --- | --- | --- | --- |
| Control † | 1.10 / 1.48 | 57.7 / 62.1 | |
| The replica on the paced I/O thread † | 0.79 / 1.31 | 60.5 / 65.2 | The largest gain left, but each packet and flush waits for a poll, which breaks the limit on writes. A node of two cores would also lose half of its capacity. |
| Control | 0.89 / 1.30 | 57.2 / 61.4 | |
| Flushes in phase with the nearest voter's heartbeats, at a longer interval (7dade04) | 0.86 / 1.28 | 57.6 / 65.4 | The phases did lock. I had assumed that a vote waits half an interval for its flush, but in the simulation the unlocked timers were 2 ms faster. |

- Cancelling the replica's timer when its due time moves saved no wake-up: 2,586 a second against 2,517 (89ef3fb).
- Sampling 250 requests a second instead of 1,000 could save under 1%, and lost the exact counts of sparse traffic (595469f).
- Not built: receiving with `MSG_PEEK`, so that the acknowledgement leaves with the reply. It could save 4% of a node, and adds a call per socket.
- Replies to a writer's health probes had counted as a steady flow for `ReplyCadence`. Only replies with values do now.

### Result

[The manual](earlier-figures.md#cpu-time-of-mixed-traffic-cold-starts-and-overload) has the medians. Each build had 10 of 32 vCPUs, swapped between runs, with the Valkey comparison on the rest; 72d2396 was driven by its own client. Cores in each run:

| client, mix | 72d2396 | aeaa413 | its write p50, ms |
| --- | --- | --- | --- |
| Java, standard | 1.67, 1.55, 1.60 | 0.92, 0.83, 0.81 | 57.8, 56.7, 56.4 |
| Java, write-heavy | 2.18, 2.28, 1.85 | 1.24, 1.31, 1.08 | 61.5, 61.0, 60.3 |
| RESP, standard | 1.93, 1.91, 1.69 | 1.09, 1.12, 1.11 | 59.2, 57.2, 57.4 |
| RESP, write-heavy | 2.41, 2.36, 2.19 | 1.28, 1.34, 1.14 | 61.1, 58.4, 58.0 |

Half is missed, and nearly all of the permitted latency is spent.

## Why a sale takes a quarter more than in 0.2.0

`./currant bench scenarios/sale.yaml --client java --shards 1 --keys 100000 --reads-per-s 30000 --writes-per-s 3000 --seed 1 --warm-up-s 20 --duration-s 45`, with all processes on 3 vCPUs of a busy AMD EPYC machine.
That is too little for the sale's latency limit, which the runs missed, so only CPU time is compared. Cores are the sum over three nodes, from `/proc/PID/task/TID/schedstat` in windows of 10 s. Each figure is one run.

| | Server cores | I/O threads before the sale | Replica threads before it | Replica threads in it | Read p50 in `a`, ms |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 0.94, 1.08 | 0.21, 0.24 | 0.33, 0.36 | 0.62, 0.69 | 1.17, 1.29 |
| 5deffec6 | 1.19, 1.31 | 0.34, 0.41 | 0.39, 0.41 | 0.80, 0.78 | 0.67, 0.65 |
| 0.2.0, `poll_interval_ms=0` | 1.19 | 0.37 | 0.38 | 0.70 | 0.54 |
| 5deffec6, `poll_interval_ms=0` | 1.44 | 0.44 | 0.44 | 0.84 | 0.57 |

- **About half is the I/O threads, which [no longer pace their polls](poll-pacing.md#pacing-only-unbatched-traffic) at this rate.** Without pacing, those of 0.2.0 take as much. That change halves the median read, so it stays.
- **The rest is mostly the replica threads, and has no single cause.** Of 1,072 samples in the sale, against 847, `Gate.publishSnapshot` had 100 instead of 60, decompressing the peers' streams 22 instead of 0, and `DueTimes.receiveRecord` 21 instead of 4.
  Parity over a window had 42, where repeats had 59. None of these is over 4% of the thread, and each serves a promise or saves traffic.

Nothing was changed. The last two rows still differ by a fifth, which is more than the replica threads explain; they are single runs, and two runs of one build differed by up to 15%.
