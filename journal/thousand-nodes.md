# A thousand small machines

## Problem
The main job had run on 102 nodes with several cores. With 300 shards a node has one core, and a client's connection carries about 100 reads/s, so nearly
every read is a packet of its own. [The docs](../docs/many-nodes.md) have the results and the hardware. Every figure is from one run, and none was alternated.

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
region did not carry that token on its next connection. That explanation was not confirmed on the two reads. The real client had no violation in 24 million
reads at this size, nor in 502 million at full size, where the same rate would have given 17.

The docs' column is a second run with the real client (977d32a, seed 2), apart from the start-up, status and loading times. Its p50 includes a sale.

## 939 nodes (977d32a, seed 1)
The machines took 11 minutes to start and could be held for 25, so the catalog had 100 million items instead of 400.

**CPU per request stayed within 3%** of the smaller sizes, but that says less than it seems to. About half of it is the replica, log and compiler threads, whose cost hardly depends on reads.
And the clients batched more: a node received 1,490 packets/s, where the split rehearsal gave 2,290.

**The prediction of p50 20 and p99 100 ms was wrong by a factor of 2 to 4, and the cause is not known.** The median node was 38% idle, and the three-core nodes at least 40%.
The packet counts mean send intervals of 17 to 34 ms, so the clients saw a standing queue on most connections. The hub's clock bound of 5.5 ms and the generators' send delay (p99 15 ms)
also point at the load machines. Their logs, with the echo, were over the size limit of the one copy for which there was time. Two candidates:

- A tunnel to 939 real peers costs more per packet than 1,020 connections to 102.
- The rule feeds itself. Sends are aligned, so a longer interval makes a larger burst, whose own queue delays the probes in it.

The next attempt should record the clients' intervals, and compare a region with the rule against one without.

**Loading was three times slower per shard.** The loaders of `c` finished after 45 s, those of `a` after 90 and those of `b` after 110. A writer's window starts at its oldest
unfinished row, so it runs at the pace of the slowest of 313 nodes; that is the likely cause. **`cluster status` is linear** above about 100 nodes: a TLS handshake costs its cold JVM 8 ms.

## 48 nodes on one machine
Runs at 17fc034 and da4bfa5, seed 1. The nodes used 15 to 16 cores, the link emulator 2 and the load generator 3.3. In both runs several hundred thousand reads failed in the
warm-up, which starts at the full rate. [Idle heartbeats](idle-heartbeats.md) cut 48 idle nodes from 8.2 cores to 2.8.
