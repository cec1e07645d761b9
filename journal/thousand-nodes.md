# A thousand small machines

## Problem
The main job had run on 102 nodes with several cores. With 300 shards a node has one core, and a client's connection carries about 100 reads/s, so nearly
every read is a packet of its own. [The docs](many-nodes-results.md) have the results and the hardware. Every figure is from one run unless stated.

## What grew with the cluster
All were found by reading the code. Except for the last, their gains were not measured singly.

| cost | change |
| --- | --- |
| Every node exchanged the whole topology, 170 KB of JSON, with a random node each minute. | It sends a digest first. |
| `TOPOLOGY` took quadratic time, and every brief suspicion made a client fetch it. | Linear, and fetched only if the node is still unhealthy after the delay. |
| A client probed all nodes every second. | Each other region gets 50 probes a second. |
| A client got past only a dozen silent seeds, and a cut-off region's are listed together. | Later seeds are shuffled. |
| A bulk writer with a full window sent every shard's waiting rows, one or two each. | Partial batches need 64 rows. |
| `bench` kept a request's shards in 64 bits, and its hub relayed 42 bytes per write to every process. | A bit set, and about 18 bytes. The hub sent 64 MB/s to 60 processes on 0.6 cores, tunnel included. |

The token was already 60 characters at most, and reconnection already paced (`ManyShardsTest`). Forwarding connections already opened on demand.

## Sizing by packets
2 million reads/s are about 2 million packets/s each way, however many clients send them. That is 2,200 per node, on top of 1,000 heartbeats, and 33,000 per
load machine. The most read key adds 30,000 reads/s to one node in each region.

To get that packet rate from few machines, a temporary build opened 10 or 33 connections per node ("split" below).

## Twelve one-core nodes (seeds 1 to 4)
| build | node CPU + tunnel, % of the core | packets/s in | outcome |
| --- | --- | --- | --- |
| 0fce193, heartbeat 2 ms | 27 + 23 | 2,170 | p99 21 to 62 ms per window, echo 24. The sale failed 84% of the writes and 54% of the reads of its key, and every warm-up that was inspected had timed out. |
| 977d32a, heartbeat 8 ms, a quarter of the rows | 26 + 16 | 1,480 | p99 14 to 34 ms, echo 19. Write p50 84 / 80 / 90 ms; before, about 80 / 75 / 82. |
| Heartbeat 8 ms, split 33, with 29,000 reads/s on one key | 30 + 33 | 2,200, and 6,000 out | Collapse: every client suspected all three replicas and sent to each in turn. |

At saturation Currant got 30 to 40% of the core, and the host stole 20 to 25%. The first guess, that batching alone would let one core carry the most
read key, was wrong; the hottest shards got three cores instead. That test predates 4a6d63e, so its clients held nothing on distant links.

**The compiler** took up to 30% of the core in the first minutes.

| JVM options | node CPU at 2,200 reads/s | |
| --- | --- | --- |
| Default (ZGC), 33 nodes | 24.0%, the compiler 2.6 | Kept. |
| Serial collector, 33 nodes | 24.5%, 3.6 | On 4 nodes it had seemed better; that was their hosts. |
| The same with less inlining, 33 nodes | 25.1%, 1.0 | |
| C2 only for ciphers and the cache, 4 nodes | About 32% | |
| Compiler threads at nice 19, 4 nodes | Saturated | The warm-up ran 345 requests instead of 5,000, and reads failed throughout. |

## The client under congestion
A probe after 2 ms of silence, and failover 3 ms later, add packets to a network whose usual delay is longer. A busy connection now adds a probe to its requests every 50 ms.
The mean delay of those probes stretches both limits. The least of the last three sets the send interval, up to 34 ms; the mean would let one pause slow the next 200 ms.

## 102 nodes
With split 10 and six load machines, each had the packet rate expected at full size: 29,000/s in, echo p50 12 and p99 46 ms. Read p99 was 73 to 135 ms per window before the sale,
with no failed read. The sale on three cores failed 0.35% of its reads.

**The sessions check failed twice in 59 million reads.** The split build kept a token per connection, so a session that had read a pending write's version from another
region did not carry that token on its next connection. [A later experiment](#separate-tokens) reproduced that. The real client had no violation in 24 million
reads at this size, nor in 502 million at full size, where the same rate would have given 17.

The docs' column is a second run with the real client (977d32a, seed 2), apart from the start-up, status and loading times. Its p50 includes a sale.

## 939 nodes (977d32a, seed 1)
The machines took 11 minutes to start and could be held for 25, so the catalog had 100 million items instead of 400.

**CPU per request stayed within 3%** of the smaller sizes, but that says less than it seems to. About half of it is the replica, log and compiler threads, whose cost hardly depends on reads.
And the clients batched more: a node received 1,490 packets/s, where the split rehearsal gave 2,290.

**The prediction of p50 20 and p99 100 ms was wrong by a factor of 2 to 4.** The median node was 38% idle, and the three-core nodes at least 40%.
The packet counts mean send intervals of 17 to 34 ms, so the clients saw a standing queue on most connections. The hub's clock bound of 5.5 ms and the generators' send delay (p99 15 ms)
also point at the load machines. Their logs, with the echo, were over the size limit of the one copy for which there was time. Two candidates:

- A tunnel to 939 real peers costs more per packet than 1,020 connections to 102.
- The rule feeds itself. Sends are aligned, so a longer interval makes a larger burst, whose own queue delays the probes in it.

[The first is the main cause](#one-load-machine-and-313-nodes), and the second a small part.

**Loading was three times slower per shard.** The loaders of `c` finished after 45 s, those of `a` after 90 and those of `b` after 110. A writer's window starts at its oldest
unfinished row, so it runs at the pace of the slowest of 313 nodes; that is the likely cause. **`cluster status` is linear** above about 100 nodes: a TLS handshake costs its cold JVM 8 ms.

## 48 nodes on one machine
Runs at 17fc034 and da4bfa5, seed 1. The nodes used 15 to 16 cores, the link emulator 2 and the load generator 3.3. In both runs several hundred thousand reads failed in the
warm-up, which starts at the full rate. [Idle heartbeats](idle-heartbeats.md) cut 48 idle nodes from 8.2 cores to 2.8.

A profile by thread (`benchmarks/many-nodes/thread-cpu.py`, b2ee76f) showed two causes. The local nodes kept the 2 ms heartbeat, since only `server` told a node that it had one core.
And their C2 compilers took 12 to 20 of the 32 cores for 50 s, through the load and the warm-up. The frozen node's keys had [a third cause](client-failover.md#duplicates-on-a-lossy-link).

| build | read p99 in the worst region, ms | failed items, nearly all in the warm-up | |
| --- | --- | --- | --- |
| b2ee76f | 40 (sale key); 16 | 1,594,000 | Replica, log and emulator threads: 10.2 cores. The host was busier in this run. |
| Heartbeat 8 ms, and duplicates in a failover | 5.8 | 565,000 | 6.1 cores |
| And less inlining, with short time slices (41678fb) | 4.9, 4.2, 4.1 | 61,000, 1,500, 14 | **Kept.** All nodes: 12.7 cores. |
| C1 only (1e50091), alternating with the row above | 123, 66, 105 | 16, 18, 15 | 17.5 cores; the sale key was the slowest. Reverted. |

The last 14 to 18 are writes in flight at a freeze. The compiler options alone, with 12 nodes, a quarter of the load and no sale, on three machines with eight cores:

| | C2, CPU seconds | failed items | node cores afterwards |
| --- | --- | --- | --- |
| Default | 150, 190, 240 | 0, 263,000, 284,000 | 2.9, 3.9, 6.2 |
| Less inlining (here also without loop predication) | 66, 90, 95 | 0, 33,000, 32,000 | 2.9, 3.7, 4.1 |
| C1 only | 0 | 0, 0, 0 | 3.4, 4.4, 5.1 |

From this table I expected C1 to win; it lacked the sale. On 24 one-core machines, less inlining took read p99 in the first 30 s at full load from 24 / 24 / 20 ms to 17 / 11 / 12.
Its cost in a one-core node's peak throughput was not measured.

## One load machine and 313 nodes
The split build had the connections of the large run but not its destinations. This test had 313 one-core nodes in one region, without replicas, and six load machines (four with four cores,
two with eight). A small driver sent the standard mix through the client, without checking values. The nodes got under a third of their full load, so the delay is the load machines'.

**The tunnel saturates between 15,000 and 20,000 packets/s, and its cost depends on the destinations** ([figures](many-nodes-results.md#what-a-client-machine-can-send)). Two of its threads carry most of the work,
so eight cores did no better than four. Send rules at 33,000 reads/s, as medians over the machines; the last four were rotated, with two periods of 5 s on each machine:

| interval | read p50 / p99, ms | |
| --- | --- | --- |
| None | 65 / 130 | One machine collapsed, and failed 3,200 reads. |
| 4 ms, aligned | 59 / 134 | |
| 17 ms, aligned | 41 / 83 | |
| 17 ms, from each connection's own last send | 26 / 65 | So alignment does cost. |
| 34 ms, likewise | 25 / 55 | |
| The old rule, without probes after silence | 36 / 74 | They are not the cause. |
| The old rule: 1 to 2 times the standing delay, aligned | 34 / 70 | It needs a queue of 20 ms to keep its interval. |
| 4 times the delay, unaligned | 27 / 62 | At 10,000 reads/s, p99 29 against 23. |
| 8 times the delay, unaligned | 26 / 59 | `TOLERATED_DELAY_NANOS = 0` |
| **8 times the delay beyond 3 ms, unaligned** | 29 / 66 | At 20,000 reads/s, 19 / 53 against 22 / 49. |

The last gains least, but changes nothing on a network that can meet the limit; the other two would turn a queue of 1.5 ms into a hold of 6 or 12. It applies above 16 shards.

**No send rule reaches 10 ms.** A connection has about 100 reads/s, so halving its packets takes a hold of 16 ms. The redesign would send through a few forwarding nodes. Its best case was measured by sending all reads
to 34 nodes with no second hop: 6.4 / 21 ms. Forwarding would add a round trip and more than double the packets of one-core machines whose echo is already at the limit, so it was not built.

The large run's p50 of 48 ms is reproduced, and its p99 only in part. With two busy loops beside the driver, standing in for the checker, the four-core machines had p50 27 to 72 ms and p99 64 to 159,
and the eight-core ones did not slow down. So a load machine should have eight cores. Its 0.03% of errors did not recur. Its clock bound of 5.5 ms fits a standing queue in the tunnel that the clock's samples share, but was not measured again:
`bench` refuses a scenario with one region, which I found only on the cluster.

## Status
| TLS | 102 mock nodes on two cores, s | 939 |
| --- | --- | --- |
| The JDK's, C1 | 2.5 | 6.6 |
| The JDK's, with C2 | 2.9 | 8.4 |
| Conscrypt for signatures only | 1.8 | 3.6 |
| **Conscrypt as the default provider** | 1.2 to 1.7 | 2.5 to 2.9 |

Passing Conscrypt to one `SSLContext` gained little, since the JDK still verified the certificates. On real nodes, 2.5-3.3 and 4.8-6.4 s became 1.8-2.1 and 3.3-3.9.
A third of the remaining samples are certificate validation, and the rest is spread out. Two designs without a handshake per node were rejected on paper: asking one replica for its shard
misses a node whose client port is unreachable, and letting nodes probe each other moves the handshakes onto the cores that serve.

## Loading
The window of 32,768 rows held 105 of each shard. It is now 2,048 per shard, up to 524,288 rows and still 32 MiB. A shard whose batch took over 4 s gets one at a time, so that 60 large windows wait in the clients and not under a deadline.

On 24 one-core nodes, 60 writers with 105 rows per shard loaded 14,700 and 16,000 rows/s per shard; with 2,048, alternating, 47,700 and 44,200. On 313 shards a writer went from 210,000-330,000 rows/s
to 300,000-610,000, and from 19 rows per packet to 32. The large run's 2,700 was not reproduced: neither cluster had a node that slow. `BulkWriterTest` shows that a stalled shard no longer stops the others within 32,768 rows.

## Separate tokens
A version is visible once it is on W disks, which is before its held acknowledgement. Until then another replica may rightly return the older one, and only the token prevents that.
The client keeps one token per session and shard, whatever the connection. One thread merges it before a call completes and encodes it at each send. The checker stamps a send before the call and a receipt after the merge,
and other processes' writes belong to no session, so it can only miss a violation.

To confirm it, one key got 300 writes/s, and 1,500 reads/s from `a`, while `a0` was paused for 40 ms in every 140. Three alternating runs of 72,000 reads:

| client | `sessions` violations |
| --- | --- |
| Each call uses one of ten tokens, like the split build | 152, 171, 128 |
| 41678fb | 0, 0, 0 |
