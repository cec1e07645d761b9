# Bulk writes

## Problem
A load at full speed saturates the replica thread, whose watermarks then come late: reads beside it had a p99 of 85 to 200 ms, and ordinary
writes got `BUSY` with it. Admission could not tell the two kinds apart. `import` aims at 500,000 rows/s per shard.

## Method
One shard on 16 of 32 vCPUs, other work on the rest; the standard mix at 50,000 reads/s beside a load of 2 to 4 million new keys. One run per row.
A real-time thread that only slept saw up to 11 stalls of 12 to 17 ms in 50 s on these cores, so the tails have noise in them.

| admission of bulk writes | rows/s | read p99 in a / b / c, ms |
| --- | --- | --- |
| None (from `a` only; before the cheaper pending entries of [flash-sale.md](flash-sale.md)) | 52,000 | 43 / 85 / 76 |
| Option `BULK`; the rate follows the *mean* echo delay | 26,000 | 13 / 17 / 10 |
| The *median* echo delay, so that one descheduled thread does not count | 33,000 | 56 / 60 / 51 |
| The same, with the cache's pages faulted in ahead | 47,000 | 35 / 33 / 6 |
| The same, in `scenarios/catch-up.yaml` (50 million rows, `c` dead, 100,000 reads/s) | 79,000 | 58 / 76 |
| With the ceiling described below (the same scenario with 6 million rows) | 36,000 | 4.8 / 4.6 |

## What was learned
- **A wrong guess: lost datagrams.** The episodes lasted about a round trip, but no socket dropped a packet.
- A wall-clock profile, searched for long stretches without `epoll_wait`, found two real stalls of up to 150 ms: the first touch of the cache's huge pages,
  and the doubling of its index. All 16 partitions fill equally fast, so each happened 16 times in a row. A background thread now faults the pages in
  (`MADV_POPULATE_WRITE`), and each partition doubles at a load factor of its own. The warmer does the same before it takes a partition's lock.
- A controller that probes for the limit finds it every two seconds, and each find delays reads for about 100 ms: 5% of the time, so all of p99. No gain
  constant cures that. Beside reads, the rate therefore has a ceiling that falls by a fifth at each queue and rises by 0.8% a second. Without reads there is none.
  In the measured run the machine's own stalls held it at its floor, so that run shows a safe rate, not that the controller finds the best one.
  On a contended machine the rate without reads sank to 9,000 rows/s, so it now has a floor of 16 MB/s. "Reads" means the coordinator's own: a peer's are not reported to it.
- The signal is the age of the peers' echoes plus the unsent stream, because it contains every queue that a watermark meets, in both directions.
- `redis-benchmark -t set -P 64` got `BUSY` from one burst of 3,200 writes, and gave up. Ordinary writes now wait up to 200 ms for a stream that is behind.


## Batches: the roofline
At 490cc4c, `import` saved 40,000 to 51,000 rows/s. 500,000 rows of 216 bytes are 108 MB/s, and leave each serial stage 2 µs per row.

| resource, per replica | single entries | lower bound |
| --- | --- | --- |
| Replica thread | 11 to 14 µs, a third of it in system calls | about 0.5 µs: one index miss and two copies |
| Network | each value crosses the links 4 times: 260,000 datagrams/s at a peer | twice, in TCP segments |
| RocksDB | 4 µs for the memtable, 1.3 to flush it, 2.5 for compaction | about 1 µs for a sorted file, and compaction |
| Disk | log (twice at the coordinator), zeros for new segments, flush, compaction | 240 MB/s, 360 at the coordinator, and compaction |

So segmentation offload without relays, the cheaper candidate, could save only the third: 8 µs remain, or 125,000 rows/s on a full thread. It was not built.

## Batches: each step
`cluster start` with round trips of 12/70/62 ms, data in tmpfs. The three nodes, the emulator and the importer shared 6 of 32 vCPUs of AMD EPYC, with other work on
the rest, so from step 2 on the rate is that of six saturated cores. One run per row, of 1.5 million rows (steps 0 and 1) or 5 million; steps 2 and 4 ran under the profiler. CPU times
include about 2 µs of JIT compilation. The same build varied by 25% between runs.

| step | rows/s | replica thread, µs per row at a / b | whole node, µs at a / b |
| --- | --- | --- | --- |
| 0. 490cc4c | 41,000 | 13.6 / 10.8 | 34 / 27 |
| 1. One version range, pending record, vote and callback per 256 rows (aa55bf8) | 55,000 | 7.7 / 7.2 | 26 / 22 |
| 2. The rows travel over TCP ahead of the stamp (db58df8) | 100,000 | 2.5 / 2.2 | 22 / 14 |
| 3. A batch is one array from the parser to the log (caad4ec) | 142,000 | 1.6 / 1.6 | 12 / 11 |
| 4. Sorted files instead of the memtable; prefetched index cells (d1bdd02) | 143,000 | 1.9 / 2.1 | 12 / 10 |
| 4, without the profiler, on disk, twice | 179,000, 210,000 | 1.5, 1.3 / 1.4, 1.3 | 9.8, 8.2 / 7.6, 6.5 |
| 5. Sparse spare log segments, a new ceiling (b6ebbfa), alternating with the row above | 270,000, 214,000 | 0.9, 1.3 / 0.9, 1.3 | 5.8, 8.1 / 4.6, 6.6 |

By profile, step 4 took the writer threads from 4.3 µs per row to 1.0 and removed the flush; its first run shows none of that, and I did not find out why. Step 5's gain is within the noise.
The prefetch was not timed by itself. In step 2, the coordinator's largest thread was the garbage collector, at 4 µs per row, which I had not expected.

On an idle machine with 32 vCPUs (`benchmarks/import.sh`, one run each):

| commit | rows | tmpfs | one disk for three replicas | tmpfs, beside 50,000 reads/s |
| --- | --- | --- | --- | --- |
| Step 4 (da4bfa5) | 12 million | 451,000 | 329,000 | 261,000; read p99 3.3 ms |
| Step 5 (f20c4db) | 20 million | 304,000 | 309,000 | 314,000; read p99 4.9 ms, worst window 9.0. The reads ended after 14 million rows. |

Step 5 reached 800,000 rows/s for seconds, and then stood nearly still for up to 14 s. I had blamed the rate controller, but the limit and the buffers were both idle, which leaves
the pause at 200 files in level 0. Each scan of drift repair and each checkpoint wrote a buffer early, and one thread took 18 s to compact 2 GB. Step 6 (13ae8b3) slows the repair
during a load, takes a quarter of the checkpoints, splits a compaction, and pauses at 300 files. On a single node, that compaction then took 9 s and left 43 files instead of 108.
It also tolerates a queue of 20 ms when nobody reads.
At e6a2812, 20 million rows alone in tmpfs ran at 565,000 and 671,000 rows/s; those runs did not compare digests. The job's first run, which generated the input and imported it
alone and then on disk beside reads, exceeded my 185 s limit. Its output was lost in a pipe, and its directory blocked the other two runs beside reads, so step 6 has no
figure beside reads or on disk. Whether that run was slow or stuck is unknown. On the six cores, 8 million rows then ran on disk at 154,000 rows/s with equal digests.

## Batches: why this design
- **Sorted files as the unit of replication** were the plan, since catch-up moves 3 million rows/s that way. They would need their own pending state, log replay and cache invalidation.
  A batch reuses the votes, the hold and the gate unchanged, and files stay a local matter behind the log. The log's format is the same.
- **A batch's version belongs to no row.** Recovery, catch-up and quorum reads pass its rows on singly, so a row can be in flight twice, which is harmless. If the batch
  had its first row's version, a vote for that row would count for all 256.
- **Rows ahead of the stamp are only a dictionary.** A vote without its rows would let a watermark cover an entry that the receiver lacks. Instead each replica announces in its streams
  which rows it holds, and a sender names a batch only to a peer that has announced it. Everything else gets the rows in the stream, so TCP may fail in any way.
  The cost is one more round trip to the farthest peer per batch.
- **Staged rows must expire**, since their write may have been refused. A reference to expired rows breaks the stream, which is the tested path of an overflow.
- **Rolling upgrades.** A new packet format would have cut off the old nodes. They use only differences of packet numbers, so a high first number announces batches.

## Batches: what the simulation found
15% of its write requests are batches of up to five rows, whose staging is lost or late in 4% of the cases. In 15% of the seeds, some processes appear as the earlier release.

- One peer's stalled disk paused all bulk writes. They now continue at 3 MB/s.
- At a 400 ms round trip, staging used up a 1 s deadline. A timeout under eight round trips now skips it.
- After a rollback, a batch that needed the old node's vote stayed pending for ever, and blocked reads of its keys. Its rows are now replicated singly.

No seed gave a wrong answer: 4,000 from seed 100000 at 0b04273, and 5,000 from seed 200000 at 13ae8b3. Seeds are too short for staged rows to expire, so `StagedBatchTest` scripts that.
With the expiry cut to 100 ms, 1,500 seeds passed, and 54 of 100 failed once the broken stream was ignored. Six planted bugs cover the path, and all 51 are caught.

On real processes, 5 million rows were imported while the coordinator and the far node were killed and the third was frozen for 4 s, twice. A third import ran
on directories of 490cc4c, while one node still had that release and was killed.
Each time the digests were equal, and an export matched the input.

## Batches: other links, and what is left
On the six cores, one run each: 242,000 rows/s at 1% loss with BBR, 199,000 at round trips of 85/171/235 ms, and 39,000 over 100 Mbit/s. With CUBIC at 1% loss every batch waited
2 s for TCP, which gave 31,000. Staging now stops for 30 s after 32 timeouts in a row, which gives 48,000.

- `scenarios/catch-up.yaml` had 377,322 failed requests at 74d0ce5, against 76 at 17fc034. Its single bulk writes ran at about 70,000 rows/s under step 5's ceiling.
  Whether that, the sorted files or another change is the cause was not established here.
- The coordinator logs each row twice. Logging "saved" by version would need a new log format.
- `bench`'s `bulk` traffic and untagged or forwarded commands still write single entries.
- Beside reads the ceiling is still a guess from echo delays. The readers' own waiting times would be the better signal.

## Slowing down at once
Polling `INFO` every 15 ms during a load showed how a slow period starts. One node's gap grew from -4 to 29 ms over 100 ms while the other's stayed closed: its replica thread
had fallen behind its socket. The rate follows a median over 50 ms and then falls by a fifth, so the full load kept arriving, and the waiting reads added their own work.

Beside reads, the rate now drops to its minimum for as long as the latest sample, taken every 2 ms, shows a queue. The catch-up scenario with 2.5 million rows and the ceiling held at
11 MB/s or more, on 12 vCPUs of a busy machine, one run each:

| | read p99 in a / b, ms | worst 10 s | failover reads in c | outage |
| --- | --- | --- | --- | --- |
| Before | 23 / 59 | 143 / 185 | 118 | 71 s |
| After | 4.2 / 4.2 | 9.9 / 6.2 | 68 | 63 s |

The same profile had 7% of the replica thread in the timer heap: bulk writes wait longer than the first check of their timeout. They are now checked again instead. That was not timed by itself.

## Loading into a full cache
Once the cache was full, each row of a batch entered probation and pushed another out: 41% of the replica thread, and no row that was read once survived a load. Such rows now
go to the disk only. 10 million rows into a cache of 256 MB, in tmpfs on 12 vCPUs, alternating: 412,000, 366,000 and 404,000 rows/s before; 571,000, 578,000 and 540,000 after.
