# What Currant adds to a bare round trip

## Problem
At full size, read p99 was 1.3 to 1.9 times that of a bare network with the same fan-out. The bare check already holds its sends for 2.1 ms and polls every 0.2 ms.

## The delays of a read that misses the near cache
From the code, for a busy client.

| delay | before | now |
| --- | --- | --- |
| The request waits for the I/O thread | 0 to 0.26 ms | Inside the next row |
| It waits for its connection's send | 0 to 2.1 ms for any round trip over 0.52 ms, and to 3.1 with 5 to 16 shards | 0 to 2-4 times the network's mean excess delay, and never longer than before. 3.1 ms needs a mean excess of 1.6 ms. |
| A second miss of one key waits for the first | Up to 2 ms, and on a slow network then for the next send | Only below a round trip of 0.5 ms |
| The node [paces its polls](poll-pacing.md) | 0 to 0.7 ms, above 1,400 wake-ups a second | Not changed here |
| The reply waits for the client's poll | 0 to 0.26 ms | None below 5,000 packets and sends a second |

## Measurements
A user-space tunnel delayed each packet. One client with TLS and a near cache read 42,000 items/s from four single-voter shards, and wrote 1,260. The machine was busy, and each cell is one run of 6 s.

| delay each way | client | p50 of the misses, ms | read p99, ms | I/O thread's wake-ups/s | packets/s | client's cores |
| --- | --- | --- | --- | --- | --- | --- |
| 0.25 ms, steady | Before | 2.13, 2.14 | 3.15, 3.15 | 3,330 | 5,650 | 0.24, 0.25 |
| | After | 1.75 | 3.02 | 3,310 | 8,830 | 0.27 |
| 0.35 ms, plus an exponential 0.3 | Before | 3.31, 3.36 | 4.80, 4.86 | 3,400 | 5,650 | 0.21, 0.23 |
| | After | 3.22 | 4.74 | 1,870 | 5,650 | 0.24 |

At 1,000 reads/s, where nothing is held, the steady link gave p50 0.80 and p99 1.08 ms.

- On the steady link the interval fell only to 1.05 ms. The probes also see the client's own polls and the nodes' pacing, which a shorter interval would start.
- **Half the wake-ups saved no CPU time.** The guess was a fifth, which `park` and `epoll_wait` had in the profile. The callers now pay for the wake-ups, and the thread's caches are as cold after each.
- The second miss's rule was not measured by itself. It explains why the sale key's misses took 16 to 20 ms [at full size](scale-full-size.md#faults), but that is not confirmed.

### Each delay on a short link
One node, 20 µs each way, no near cache, one run of 4 s each. The driver calls in batches every 0.2 ms, so it does not show what the client's batching saves.

| 42,000 items/s | p50, ms | p99, ms |
| --- | --- | --- |
| Neither the client nor the node paces | 0.15 | 0.52 |
| The client does | 0.43 | 1.12 |
| The node does | 0.82 | 1.46 |
| Both, as by default | 1.10 | 2.06 |

So the node's pacing is what took a local read from 1 ms at p99 to 2.

## Waiting for less than a millisecond
A Java selector waits whole milliseconds, and `parkNanos` sees no socket. So the thread selects with the timeout rounded up, and the first caller after the hold's end wakes it. Earlier callers of a shard that holds make no system call.
Polling through the last millisecond instead was rejected on paper: most replies arrive in it, so it would have saved two of eight wake-ups and no delay.

## Not decided here
Whether 3.1 ms beats 2.1 on machines where a packet costs 60 µs rests on [one run](tail-latency.md#variants). Only those machines can tell.
