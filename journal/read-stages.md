# The stages of a read

## Problem
At full size, read p99 was 62 to 239 ms, where an earlier release had 11 to 14.5. A run gave one latency per request, so nobody could say whether the hosts, the client, the network or the node had the time.

## Options
| option | verdict |
| --- | --- |
| The node returns its stages in the reply of a sampled request | Not built. It changes the protocol, and a stock client cannot ask for it. |
| **Clients and nodes sample by themselves** | Chosen. The two tables are not joined per request, but both lists of slow reads have wall-clock times. |
| A histogram per stage | Not built. The p99s of the stages do not say where the slowest reads were slow. |
| **Sums per stage, in buckets by the read's total time** | Chosen. Buckets merge and subtract, and give the mean of any range of percentiles. |
| The kernel's receive timestamps for the wait in the node's socket | Not built. They need `recvmsg` on the hot path. |
| **The gap between the thread's last two polls** | Chosen. A sample draws its arrival uniformly from the gap, or counts 0 if the poll blocked. A stall inside a blocking poll therefore shows only in the client's round trip. |

The node uses the samples that it already takes for its metrics, about 1,000 per second and I/O thread. Any other command pays two tests for null, and each poll one more clock read.
The Java client has one field per request, which is null unless `bench` passes a listener. Lettuce's times come from subclasses of its arguments and outputs, so they show neither its write nor its poll.

Reads are sampled during the warm-up too. Otherwise the first sample would deoptimize the read path at the start of the measurement.

## First results
One load process on three cores of its own, with TLS, a near cache, 42,000 reads/s and a node on loopback, had p99 1.7 ms for the Java client and 2.6 for plain reads. It used 0.75 cores.
Its collector paused for at most 0.3 ms, and no allocation stalled. The checker ran in bursts of 2 ms, and the threads that send waited over 1 ms for a core during 0.1 to 0.3% of the time. So none of these was changed.

On separate machines, the first run showed two delays of the client's own: [resizes of the near cache, and misses that waited for a lease](client-stalls.md).
