# Pacing ordinary writes

## Problem

Bugs 506, 740 and the writes of 79. `benchmarks/write-path/run.sh` offers writes in open loop to all three voters. With the nodes, the link emulator and the driver on 4 vCPUs of an Intel Xeon, d354f7fa saved 54,000 of 60,000 writes/s.
Of 150,000 it saved 10,000 to 19,000, up to 32,000 a second got `UNKNOWN`, and read p99 was 0.9 to 3.9 s. Three loops fed each other:

1. Admission saw only the streams' unsent bytes. A slow replica thread has its queue in its socket, so `Pacer` first had to lower the link's rate, and the watermarks then waited in both queues.
2. With confirmations 100 ms late, every voter reported `SLOW_WRITES` and forwarded its writes to another. The I/O threads then took more CPU time than the replica threads.
3. The I/O thread refused writes only from 32 MiB in progress. The garbage collector took as much time as the replica threads.

## Design

- **The signal** is the shortest transit time of a packet and its echo in the last 10 to 20 ms, above the shortest of 5 to 10 s, plus the stream's backlog. `PeerStatus.echoSample` already allowed that, so no packet changes.
- **`WritePacer`** is a proportional-integral controller of each coordinator's rate, with a target of 3 ms. Its floor of 6 MB/s, counting 512 more bytes for each write, is above one shard's peak with a sale. [A failover raises it](bug-1112-failover-exceeds-floor.md).
- It replaces the second rate controller in `Pacer` (`followDeliveryRate`), and admission no longer lowers a link's rate.
- Once a write has expired in the queue, the I/O thread refuses heavy senders while 100 ms of writes wait. A single burst still queues for half of its deadline.
- A voter with more writes than that floor does not forward them because of late confirmations. No peer would admit more beside a slow voter.
- Beside reads, heavy writes widen the hold margin as heavy reads do.

## What each step gained

150,000 writes/s offered, one run each, in windows of 1 s:

| | Saved, thousands per second | `UNKNOWN` in 24 s | Read p99 of the median and worst window, ms |
| --- | --- | --- | --- |
| The pacer, with a floor of 8 MB/s, and the early refusal | 11 to 59 | 233,000 | 870, over 5,000 |
| And no forwarding, the margin, and a floor of 6 MB/s | 24 to 44 | 0 | 7, 169 |

An earlier run of the first row had no `UNKNOWN`, which I took for a cure. The collapse was metastable: one stall of 100 ms started the forwarding, which lasted 15 s. The three changes of the second row were not measured apart.
Its slowest windows are those in which the JIT compiler or all three nodes' compactions ran.

`WriteOverloadTest`, whose replicas took 8 packets per millisecond, with other targets for the queue:

| Target, ms | Writes/s of one coordinator | Reads that wait |
| --- | --- | --- |
| **3** | 32,000 | Under 1% |
| 10 | 29,600 | 3% |
| 25 | 27,800 | 32% |
| 40 | 21,700 | 15% |

I had expected a longer queue to raise the goodput. From 10 ms on, `Pacer` lowers the link's rate too, and the two controllers interfere.

## The cost

That test had required 36,000 writes/s. Each peer receives every value twice, from the coordinator and with the other peer's vote, which allows 34,000. A vote omits the value only if its receiver has voted already.
So a higher rate needs a voter that lags by more than a one-way delay, and whose reads wait. The test now requires 90% of the computed capacity, and that no read waits.
