# The cost of a write

## Problem

The targets are 30 µs of CPU time per write over three nodes, 150,000 writes/s per shard, and 4 disk bytes per byte written. **None is shown to be met.** Replicated Valkey took 9.5 µs on another machine, without encryption or a quorum wait.

## Profile

d354f7fa at 40,000 writes/s of 216 bytes, with the driver of `benchmarks/write-path/run.sh` and async-profiler. All processes shared 4 vCPUs of an Intel Xeon. A write took 61 to 65 µs:

| Thread | µs | Largest parts |
| --- | --- | --- |
| Replica | 37 | Packets and their encryption about 30%, `RecentVersions` 13%, the row cache and buffer 7%, the map of entries 6%. No method has over 4% of its own. |
| I/O | 8 | |
| Row writers | 5 to 6 | The memtable 51% |
| Flushes and compactions | 0 to 9 in windows of other runs | |
| Log | 3 to 4 | `fdatasync` 36%, zeroing new segments 17% |

## Two trials

35,000 writes/s on 2 million keys, three alternating runs, the mean of each run's last 18 s.

| | µs per write | Of that, replica threads | Disk bytes per byte |
| --- | --- | --- | --- |
| fc675cdd | 66, 65, 73 | 37, 38, 41 | 5.1, 4.9, 5.0 |
| Sorted files from 4 MB/s instead of 20, and four times the buckets in `RowBuffer` | 59, 60, 61 | 39, 39, 39 | 3.9, 3.9, 4.1 |
| And consecutive versions share a page of the map of entries | 50, 58, 60 | 32, 37, 38 | 4.1, 4.1, 4.1 |

The first gain is overstated: such a load defers compaction until level 0 has 2 GiB, which these runs did not reach. The row writers and flushes alone saved about 6 µs. A restart would then replay up to 512 MiB of log instead of 128.
The second gain is close to the noise. Both are in use, with sorted files from 8 MB/s: at 4, a row would reach the index of deadlines too late.

## Compaction

RocksDB alone, with 50 million rows and all sizes scaled by 1/64. Uniform overwrites of 1.5 times the rows, one run each. The log adds 1.4 bytes per byte.

| Files in level 0; base level; multiplier | Disk bytes per byte | Largest size between compactions, per byte of rows |
| --- | --- | --- |
| 4; 1 GiB; 10, as configured | 9.1 | 1.36 |
| 8; 1 GiB; 10 | 7.4 | 1.39 |
| 16; 1 GiB; 10 | 7.1 | 1.43 |
| 16; 2 GiB; 10 | 5.3 | 1.47 |
| 16; 2 GiB; 4 | 4.8 | 1.74 |
| 24; 3 GiB; 10 | 4.6 | 1.63 |
| 32; 4 GiB; 10 | 3.9 | 1.80 |
| Universal, 12 files, 50% size amplification | 4.4 | 1.68 |

A larger level 0 gains as much as universal compaction, and changes no format. The same model with the benchmark's JSON of 100 to 300 bytes, overwrites of twice the rows, and all files in the page cache:

| Files; base level; compression | Disk bytes per byte | Size after the load / largest | Compaction, µs per write | Cache miss, µs | Start of a scan, µs |
| --- | --- | --- | --- | --- | --- |
| 4; 1 GiB; none, as in 0.2.0 | 9.4 | 1.12 / 1.37 | 10.0 | 15 | 57 |
| 16; 2 GiB; none | 5.5 | 1.12 / 1.47 | 6.4 | 18 | 89 |
| 4; 1 GiB; LZ4 | 5.8 | 0.64 / 0.76 | 17.1 | 19 | 63 |
| **16; 2 GiB; LZ4** | 3.2 | 0.64 / 0.93 | 8.7 | 23 | 135 |
| The same with random values | 5.5 | 1.12 / 1.48 | 7.2 | 17 | 93 |
| 24; 2 GiB; LZ4 | 2.8 | 0.65 / 0.97 | 8.5 | 27 | 175 |
| 32; 4 GiB; LZ4 | 2.1 | 0.64 / 1.15 | 5.9 | 31 | 219 |
| 16; 2 GiB; zstd | 2.5 | 0.47 / 0.73 | 17.1 | 51 | 298 |

I had expected LZ4 to pay for itself in fewer bytes to copy. By itself it raises the compaction's CPU time by 70%, so it needs the larger level 0.
With the log, JSON takes 4.6 disk bytes per byte and random values 6.9, against 10.8. The row with 32 files would meet the target of 4 for JSON. But it doubles a cache miss, and a small shard would keep up to 4 GiB of overwritten rows.
Release 0.2.0 has the same RocksDB, and reads these files.

## Not built

Each value crosses the network four times, since a peer's vote carries it to the other peer. Omitting it would nearly halve the packets. But a vote would then wait for the coordinator's stream, and one slow link would delay both of a voter's watermarks.

Under a heavy load, a coordinator could put writes with one floor into a batch, which shares its entry, due time and records. By the profile that saves about 40% of the replica thread. But reads would wait for a batch's votes, and one overtaken row would fail the others.

## Against release 0.2.0

32 idle vCPUs of AMD EPYC, three alternating runs: `benchmarks/restart.sh`, and then `STEP_S=7 benchmarks/write-path/run.sh 30000,60000,100000,100000,150000,150000,450000`. Values are random letters.

| | 0.2.0 | 1ce29dd8 |
| --- | --- | --- |
| Saved of 150,000 writes/s, in the second such step, thousands | 60, 87, 89 | 61, 62, 77 |
| Its CPU time per write, µs | 103, 62, 58 | 71, 68, 57 |
| Its read p99, ms | 79, 50, 57 | 1.8, 4.4, 2.5 |
| Saved of 450,000, thousands | 61, 70, 99 | 63, 60, 73 |
| Its read p99, ms | 116, 80, 207 | 21, 18, 16 |
| `BUSY` in the first step, on new nodes | 0 | 0 |
| Import of 5 million rows, thousands per second | 166, 188, 196 | **130, 133, 143** |
| Restart with those rows, s | 11.0, 9.8, 8.9 | 12.7, 10.3, 9.6 |

Reads now come first, but a write is no cheaper and a shard takes no more of them. A step that raises the load still had a read p99 of up to 62 ms.
**The import is 29% slower.** The suspects were the cache's symbol encoder, LZ4, and the pacing.
A start on six cores took 45 to 50 CPU-seconds: 15 to fill the cache, 10 for the JIT compiler, and about 10 for the warm-up's traffic.

## Why the import is slower

**Mostly because the cache compresses each row on the replica thread.** 3 million rows of `generate_rows` in `benchmarks/common.sh`, with `cache_size_mb=1024` and `warm_up=false`. The three nodes and the tool shared 3 vCPUs of a busy AMD EPYC machine. Three alternating runs; CPU-seconds are the sum over the nodes.

| | Thousand rows/s | All threads, CPU-s | Replica threads | Table selection | JIT compilers |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 102, 106, 106 | 56, 53, 54 | 17, 16, 16 | Under 1 | 15, 14, 14 |
| 5deffec6 | 66, 62, 76 | 96, 102, 83 | 41, 44, 36 | 6, 6, 5 | 20, 22, 18 |
| The same with `cache_compression=false` | 88, 93, 104 | 66, 64, 57 | 21, 20, 18 | Under 1 | 17, 16, 15 |

Compression is about four fifths of the added CPU time. In a profile, `SymbolEncoder` had 46% of the replica thread. The last fifth is spread over the replica threads, the row writers and the compilers, and was not divided further.

I had taken the rows for incompressible. They are slices of one pool of 20,000 letters, so a table halves them, at 62 codes for each. JSON needs about 30.

| Tried, with the encoder alone | Those letters, ns | English text | JSON |
| --- | --- | --- | --- |
| As it is | 1,626, 1,880, 1,840 | 2,173, 2,159, 1,930 | 1,065, 869, 883 |
| A bucket holds the symbol's length and a tag of its hash, and all four prefixes are looked up without a branch | 1,707, 1,567, 1,657 | 1,701, 1,897, 1,596 | 961, 969, 1,015 |

I had expected mispredicted branches to be most of the time. The variant gains a tenth on the letters and nothing on JSON, and doubles the buckets' memory, so it was dropped.
**No cheap remedy was found.** Encoding a batch on another thread, while the log writes it, would free the replica thread but save no CPU time. It was not built: an encoding is valid only while its table's id is current, which a partition's lock guarantees today.
