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
