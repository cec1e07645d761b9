# Bug 1480: a Java client that falls behind collapses

## Problem

On separate machines, one of 12 clients failed nearly all reads for 8 s when a sale's first updates deoptimized its hot methods. Every node was healthy,
yet the errors blamed the nodes, and 145,000 reads went to another region.

## Causes and changes

An iteration of the I/O thread read one or two buffers of 64 KiB per socket, but started every submitted request and fired every timer. So new work had priority, and replies got
the CPU time that was left. Unread replies filled the send window, which looks like a slow node. The refused reads then went to the other copies and regions.

1. **Replies first** (`StartQueue`). An iteration starts at most 1,024 requests, and 4 if a socket may have more input. The backlog waits unstarted, without timers or hedges.
   A request that it delays for half of its deadline gets a preallocated `BUSY`. The time of a stall does not count. Both counts are first guesses; no others were tried.
2. **Local sockets are drained before another region's replies are read.** One buffer was not enough to keep a hedge from winning falsely.
3. **A queued miss tries the near cache at once** if a read that started after its call began has finished (`DelayedMisses`). Otherwise each batch of starts would wait for a round trip.
4. **A read is not hedged while its node's socket has unread input.** Old reads are hedged regardless of the budget, which doubled the replies of a saturated thread.

Changes 1 to 3 were measured only together. The cost of building timeout errors was suspected, but not changed: with the changes no read timed out.

## Figures

`SlowClientTest` runs on virtual time, with a thread that can read about 4,000 replies/s.

| code | goodput at 8,000 reads/s | 300 ms stall at 3,000 reads/s |
| --- | --- | --- |
| Before | 206/s | reads fail |
| Changes 1 to 3 | 2,182/s | reads fail |
| All four | above the test's 3,200/s | none fails |

With real processes: one shard with a read replica on three cores, and `bench` on a fourth, with 39,000 item reads/s, 1,700 writes/s and an 8 MB near cache.
`SIGSTOP` stops it as a sale begins. Other work ran on the machine. Rows are in the order of the runs; there are fewer than three per case.

| code | stall | failed read requests | reads to another region | half seconds with p99 above 20 ms |
| --- | --- | --- | --- | --- |
| Before | 300 ms | 40,680 | 68,717 | 7 |
| Changes 1 to 3 | 300 ms | 0 | 0 | 2 |
| All four | 300 ms | 0 | 0 | 2 |
| Before | 150 ms, with JFR | 57,419 | 85,508 | 10 |
| All four | 150 ms, with JFR | 0 | 0 | 4 |

## Not measured

Peak throughput, many shards, TLS, and sustained overload with real processes. With replies above 16 KiB, 4 starts per iteration exceed the replies that it reads, so the
send window must bound the backlog, as before.
