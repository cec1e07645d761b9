# Reads of large values

## Problem

100 connections that each sent 500 waiting reads of one 1 MiB value stalled another client's small `GET` for up to 31 s. Each read copied
the value twice, and only then was refused for lack of memory, or found its connection closed. `EXISTS` and `DEL` held values that they never
show. The simulation runs `core` without sockets, memory budgets or the cost of a copy, so no seed could show this. The promise check
passed because it sends no such burst.

The reproduction found a third case: cached reads that wait for nothing stalled others for 19 s if their clients read fast, because a
connection ran until its socket was full.

## Design

- A waiting read passes the gate with the value's length alone, if that exceeds 1 KiB. It reads the row again when its connection can send it
  (`ValueWindow`). A newer version is stale in no more cases, so the gate is not repeated.
- A connection yields after 1 MiB of copies or 64 waiting reads (`WorkQuantum`).
- Disk loads take turns by connection (`FairQueue`).
- A forwarded `EXISTS` or `DEL` sends one page at a time, each with its own deadline. With all pages at once, or four on a busy machine, 1,200 uncached values
  missed the deadline, and `DEL` removed only some.

Rejected on paper: reserving memory before the copy (most reads would get `BUSY`), and fetching only at the head of the reply queue (a
pipeline of `GET k`, `SET k` pairs would take one write latency per pair).

## Measurements

Three nodes, the emulator and a Python client on 12 cores; 1 GiB of heap and 256 MiB of cache per node. Each figure is the worst latency of two other
clients, in ms. The last column has three runs, and the second up to three. The release was run once, not alternately.

| load | 72d2396 | window, fair queue, byte quantum | all |
| --- | --- | --- | --- |
| Tagged `QUORUM`, replies unread | 12,785 | 311 to 338 | 206, 248, 241 |
| Tagged `QUORUM`, replies read | 4,167 | 462 to 648 | 122, 115, 82 |
| `GET`, replies read | 18,764 | 100 | 85, 92, 85 |
| `GET`, replies unread | 498 | 54 | 74, 69, 63 |
| `GET` through a 600 ms cut, which the other clients wait out too | 30,825 | 625 | 645, 649, 655 |
| `EXISTS` of 1,200 values | 3,441; `BUSY` | 38; done in 2.7 s | |
| `DEL` of 1,200 values | 3,978; `UNKNOWN` | 81; done in 3.5 s | |

Two causes remained after the second column:

- The GC log showed allocation stalls of 425 ms, after minor collections that freed nothing. Waiting operations had been promoted, and
  once dead they kept their young values alive. Clearing the reference when the reply is written doubled the throughput, to 3.2 GB/s.
- The same burst on a 1-byte value stalled others for 390 to 420 ms: one poll admitted all the reads, in code not yet compiled. The limit of 64
  waiting reads per turn brought that to 165 ms.

The first row is each run's first burst and has little margin under 250 ms. Pooling the fetched arrays was not tried.
