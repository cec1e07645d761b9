# Short time slices

## Problem

On 12 cores, a catch-up saturates the machine: the donor's scans take 1.9 cores, the download 1.7, compaction 2.8. `/proc/PID/task/*/schedstat` showed
the donors' replica threads running 22% of the time and waiting for a core 30 to 45% of it. A late watermark delays every read, and the donors' worst
10-second p99 was 36 and 49 ms. A one-core node is in that position whenever it compacts or compiles.

## Options

| option | verdict |
| --- | --- |
| Real-time priority or a negative `nice` for the serving threads | Works ([baseline.md](baseline.md)), but needs a privilege, so it cannot be a default. |
| `SCHED_IDLE` or `nice 19` for the background threads | Not built. They hold the cache's locks and must reach safepoints, and a saturated donor would never finish a transfer. |
| **A shorter slice for the serving threads** (`sched_setattr`, Linux 6.12) | Chosen. The shares of CPU time stay the same; a waking thread only runs sooner. |

## Measurement

A wiped node fetched 50 million rows beside 100,000 reads/s, on 12 vCPUs of a busy machine with Linux 7.3. A script set slices of 100 µs from outside. One run per row.

| short slices for | read p99 in a / b, ms | worst 10 s | replica serves after |
| --- | --- | --- | --- |
| Nothing; the donors were still compacting their load | 15.7 / 15.2 | 36 / 49 | 42 s |
| Nodes, emulator and load generator | 3.3 / 4.4 | 7.0 / 11.8 | 27 s |
| The donors and the emulator | 4.3 / 4.7 | 5.7 / 7.0 | 22 s |
| Nothing | 5.0 / 6.0 | 6.5 / 7.9 | 26 s |

The first two rows looked like a fourfold gain. The control in the last row shows that most of it was the end of compaction. What remains is 15 to 20% at p99,
which single runs do not establish. It is kept because it costs one system call per thread. The load generator keeps the default, as an application would.

The product uses 300 µs, which is below the kernel's default at any core count and covers one poll of the replica.
