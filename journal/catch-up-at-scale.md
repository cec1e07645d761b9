# Catching up on 50 million writes

## Problem

[catch-up.md](catch-up.md) timed the storage module alone. `scenarios/catch-up.yaml` had never run, and its first rehearsal
(3 million writes) did not even reach the restart: the catalog loaded at 11,000 writes/s, and the standard mix then
collapsed ([overload.md](overload.md)).

Hardware: 32 vCPUs of AMD EPYC, shared with other work at a load average of 50 to 145, some of it at real-time priority.
One shard, round trips of 12, 70 and 62 ms. Each figure is one run, and the load differed between runs, so only large ratios count.

## Bulk writes

The guess was per-datagram system calls, to be cured by UDP GSO. The profile disagreed: at 35,000 writes/s the replica thread was
38% busy, and `sendmmsg` plus `recvmmsg` took a quarter of that. GSO was not built.

| change | evidence | before | after |
| --- | --- | --- | --- |
| `bench` adapts its window instead of sleeping 100 µs per refused write | A burst of `BUSY` left the driver sleeping and the stream idle. | catalog: 29,000 and 35,000/s | 75,000 and 62,000/s |
| Timeouts enter the timer heap only if still needed after 250 ms, and excess waiting reads stay on their I/O threads (measured together) | Draining the heap took 15% of the replica thread. | bulk under the standard mix: 47,000/s, replica thread 85% busy | 30,000/s at twice the machine load, 33% busy |
| The pacer lowers its rate only after 100 ms of standing delay | 47,000/s is exactly two streams at the 6 MB/s floor. A descheduled thread looked like a full link. | 30,000/s (load 100, `nice -12`) | 86,000/s (load 57, normal priority) |

What remains is about 12 µs of the replica thread per write, spread over the entry table, the cache and the stream.
In the full-size run that thread also waited for a CPU 41 to 70% of the time, and the rate was 8,000 to 80,000 writes/s.

A bulk load at full speed still opens the gap: beside it, read p99 was 190 to 200 ms, and 2% of the standard writes got `BUSY`. Admission
allows 512 KiB of unsent stream, about 40 ms, and does not tell bulk writes from others. `bench` now reports that period in rows of
its own, so that it neither hides nor dominates the catch-up's latency.

## The full-size run

**`scenarios/catch-up.yaml` has not run to its end.** At the rate above, its load would have taken over 20 minutes of a shared machine.
With `c0` dead, 20.7 million distinct keys were written through the client (9.4 million beside the standard mix, of whose requests 11% failed
while the nodes had almost no CPU). Another 29.5 million rows of the same sizes were ingested into the stopped donors' databases as
sorted files. A snapshot reads all rows however they arrived, but the donors' trees were flatter than after real writes.
The donors then held 12.6 GB each. Nodes had a 2 GiB heap and `cache_size_mb=4096`.

### Time to serve

`c0` started on a copy of its disk from the start of the outage, so it needed both peers. `bench --topology` ran the standard mix (100,000 reads/s,
3,000 writes/s, seed 3) on another million keys, with `c0` as a `declared` fault. The time runs from `cluster start-node` to the first `PONG`.

| run | serving after | read p99 in `a` and `b`, by 10 s window | failed requests | promises |
| --- | --- | --- | --- | --- |
| Normal priority, load average 90 | 40.7 s | 93 ms to failed | up to 20% of a window, also after the catch-up | kept |
| `nice -18` | 30.1 s | 4.8 and 5.1 ms before the start; 4.6 to 6.0 ms during the catch-up | none | kept |

Region `c` read from `b` meanwhile, at a p99 of 69 ms (limit 72). Peak resident memory was 6.7 GB on a donor and 6.4 GB on the receiver, which is
the heap plus the full cache; the receiver stayed under 2.9 GB until it served. The heap held at most 640 MB after a collection. After the second run `DIGEST` agreed on all three nodes: 54,041,145 rows, 35 s each.
In between, `c0` was killed for using too much disk space, and restarted.

**Not met: region `c` right after the catch-up.** Its p50 was under 1 ms at once, but its p99 was 66, 32 and 61 ms in the next three windows. The cache starts
without the hot rows, the warmer fills it in key order, and RocksDB compacts the imported files meanwhile. Those are suspects; no profile was taken. Misses now run on 16 threads instead of
4, whose gain was not measured. The donor could send its hot rows before the node serves.

### Resuming

At normal priority and without traffic:

| event | result |
| --- | --- |
| `kill -9` of the receiver at 32% | After its restart it continued at 18%. It lost the files since its last import, about 4 s of work. |
| `kill -9` of the donor at 60% | 0.3 s later it continued from the other peer, with the 40% of the slots that it lacked. |
| End | Serving 102 s after the first start. `DIGEST` agreed on all three nodes: 52,041,145 rows. |

`INFO`, the log and `cluster status` all showed the percentage and the seconds left. The transfer moved 1.9 million rows/s over the
62 ms link while it had the CPU, and 0.1 million when it did not. The estimate divides by the phase's average rate, so it lags such a change.

The three data directories peaked at 43 to 45 GB, during the receiver's compaction after the import.

## The whole scenario

After the changes of [flash-sale.md](flash-sale.md) and [bulk-writes.md](bulk-writes.md), `scenarios/catch-up.yaml --set cache_size_mb=4096` ran to its end
(29287fd, seed 819799563693745752, 16 of the vCPUs, other work on the rest). All 50 million writes went through the client, in 631 s. `c0` served 21.5 s after its
start, 16 s of which were the transfer. Every promise held over 120 million reads, and the digests agreed. docs/results.md has the latencies.

The recovered node's p99 fell from 32-66 ms to 8.7 ms. The likely cause is that the warmer no longer takes page faults under a partition's lock; that was not isolated.
The run still missed `fault_read_p99_ms`, during the load rather than the catch-up. That led to the ceiling on bulk writes, with which the scenario passes at
6 million keys. At 50 million it would take about 30 minutes, and was not repeated.

## With the wait for the row cache

The whole scenario again, with the bulk ceiling and `max_cache_fill_wait_ms=30000` (17fc034, seed 5322984362822838093, 12 vCPUs, on which builds also ran; default cache).
The load took 1,250 s. The replica served 29 s after its start, but `PONG` came after 59.1 s, since the cache was not full within the 30 s. That leaves no margin, so the default is
20 s. Read p99 over the whole outage was 6.3 and 6.4 ms at the donors and 71.2 ms in `c`; the donors' worst 10-second windows, 23 and 37 ms, were during the load. The recovered node had 11.9 ms in its worst window.
Every promise held over 135 million reads, the digests agreed, and no node exceeded 9.7 GB. The estimator took 1.3% and 1.4% of the donors' time for reads during the transfer (86 and 164 samples, without `DebugNonSafepoints`).

## Failed requests after the faster bulk ceiling

The cause was the disk, not the ceiling: see [slow-disks.md](slow-disks.md). After b6ebbfa and the sorted-file writer, the scenario ran twice on an idle machine. Both runs hit a limit of 15 minutes before their report, so the error messages and latencies are lost.
The second run repeated that mistake with too small a margin.

| commit | load, rows/s | replica serves after | failed reads and writes of the standard mix |
| --- | --- | --- | --- |
| 17fc034, above, on 12 shared cores | 40,000 | 29 s | 76, all at the kill |
| 74d0ce5 | about 70,000 | 19.2 s | 377,322 of 84 million |
| 955c77d, with 182 s of vCPU wait on its host | about 63,000 | 29.4 s | 57,000 in one 10 s at 38.7 million rows, 196,000 during the transfer, and 171,000 in the last 10 s, perhaps from the interruption |

The suspects are the higher ceiling, which leaves a replica thread little reserve; compaction that is deferred during a load; and that machine's disk, on which the older commit never ran.

The same code did not fail on 16 shared vCPUs (2b682a4, seed 3853258779044426928), where it loaded 45,000 rows/s. Only 80 writes at the kill failed after the warm-up; 60,000 reads got `BUSY` in the warm-up, when the run
was on 8 busy cores. The replica served after 18 s and was ready after 41.3 s, and the digests agreed. The donors' half-second p99 during the transfer was mostly under 10 ms. The recovered node had one spike of 84 ms about 4 s after it was ready.
So the rate of the load or the other machine matters; the next step is the old ceiling on that machine, with the report kept.

## With the immediate slowdown of bulk writes

At c0d84de (seed 1194177957669538766, 12 vCPUs of a busy machine) the load ran at 57,600 rows/s, and only the 68 writes in flight at the kill failed. The node was ready after 45.6 s, and the
digests agreed. The donors' p99 over the outage was 3.4 and 3.6 ms; their worst windows had 49 and 57 ms. The recovered node's first window just exceeded 10 ms, which led to
[loading a peer's hot keys](warm-up.md#hot-keys-from-a-peer).

At b619eda (seed 4007930018346843601, with every other core busy) the node was ready after 56.8 s, and its worst window had 16 ms, so the hot keys did not show their gain there.

**Open:** 7,745 items of region `c` failed with "session token belongs to another cluster". The test suite ran on the same host, and one of its nodes probably took the dead node's port. The client checks no
cluster id when it reconnects, but every read and write carries a token with that id. So the calls failed explicitly, where they should have failed over.

## With small values

At 1ce29dd8, one run with seed 9501, on six vCPUs of a busy Intel Xeon: `c0` missed an import of 50 million rows, beside 30,000 reads/s and 3,000 writes/s. The catalog's values had 20 to 40 bytes.
Its replica served after 24.7 s, and it was ready after 46.7 s, of which 20 were the wait for the cache. The worst 10-second read p99 was 5.8 and 6.0 ms at the donors, and 72.7 ms in `c`, against a limit of 72.
The first two half seconds at the recovered node had 11 and 13 ms. Only the 156 writes in flight at the kill failed. The stall of bug 508 did not occur.
