# A fleet of a thousand clients

## Problem

One shard's peak is 83,333 items/s in each region, and 7,500 writes/s. With 1,000 Java clients, a node should take at most three times its CPU time for 16, and leases should cost no more traffic than the reads that they save.
[One earlier run](native-tls.md#a-fleet-of-clients) had that rate, but only 333 clients and no near caches.

## Method

3 vCPUs of a busy AMD EPYC machine. The far node had one, and the other nodes, the emulator and all clients shared two. Each client is a `CurrantClient` with its own thread and TLS connections, all in one JVM.
Those cores carried **10,000 items/s, an eighth of the peak**: with 1,000 clients, read p99 was already 7 to 50 ms. Traffic is the payload and the data segments of the far node's client connections, in both directions.

## A thousand clients

`benchmarks/fleet.sh --keys 200000 --reads-per-s 10000 --writes-per-s 900 --clients 16,16,333,1000,16,333,1000,16,333,1000` at a67fc474. The first 16 of each cache size are a warm-up. No request failed.

| Clients | Near cache | Node's cores | Hits | MB/s | Thousand packets/s | Read p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | No | 0.25, 0.25, 0.29 | | 4.5 | 10.2 | 2.7, 2.2, 2.0 |
| 333 | No | 0.32, 0.35, 0.33 | | 4.7 | 12.9 | 43, 3.3, 2.5 |
| 1,000 | No | 0.35, 0.43, 0.33 | | 4.9 | 14.5 | 20, 14, 6.8 |
| 16 | 4 MiB | 0.29, 0.27, 0.27 | 45% | 3.5 | 7.4 | 1.1, 1.0, 1.4 |
| 333 | 4 MiB | 0.35, 0.32, 0.33 | 2% | 8.2 | 12.8 | 3.6, 2.6, 3.2 |
| 1,000 | 4 MiB | 0.35, 0.35, 0.37 | 0% | 13.1 | 14.5 | 50, 8.4, 31 |

The ratio is 1.1 to 1.7, **but this rate flatters it**. Here 16 clients already send nearly a packet for each request, whereas at the peak they batch: the earlier run had 2.2 for 333 clients. The limit of three is not shown for 1,000 clients at the peak.

On five cores at 878016df, 16 clients read 28,000 items/s at a p99 of 5 to 16 ms. **1,000 clients did not sustain that rate**: they read 10,400 to 23,700 items/s, at a p99 of 0.7 to 8.8 s, in three runs.
The node used only 0.31 to 0.61 of its core, so the four cores of the clients and the other nodes are the likely limit. That was not confirmed.

## What leases cost

Fewer clients, each with its real share of the reads, beside the peak's 7,500 writes/s: `benchmarks/fleet.sh --keys 200000 --reads-per-s 10000 --clients 40,40,4,10 --warm-up-s 25` at ad854e6e. Cells are without / with near caches, in one run each.

| Items/s of one client | Hits | MB/s | Thousand packets/s | Node's cores |
| --- | --- | --- | --- | --- |
| 250, as with 333 clients in a region | 9% | 6.1 / **9.0** | 16.5 / 15.8 | 0.44 / 0.45 |
| 1,000 | 30% | 5.9 / 5.8 | 12.0 / 10.2 | 0.38 / 0.40 |
| 2,500 | 43% | 5.8 / 4.6 | 9.7 / 7.4 | 0.38 / 0.37 |

**In packets the target is met, and in bytes it is missed.** `LEASE` shares the packet of a read. But each client receives 8 bytes for every write of the shard, which is 60 KB/s, however little it reads.
And a hit needs a read in the preceding 12 ms, of a key that this client has read before. The hits were still those of a cache that is 30 s old. By calculation, 333 such clients add about 24 MB/s to a node's traffic at the peak.

## Not built

| Option | Why not |
| --- | --- |
| Stop sending `LEASE` while the grants' bytes exceed those that hits save | A pause only defers the hashes, until the node's ring has wrapped. It needs a way to drop the cursor, and a rule that resumes at once in a sale. |
| Leases without the list of changed keys, for a client with few reads | They would still serve a sale's key. It needs a new option of `LEASE`, and a rule for switching. This is the most promising one. |
| Hashes of 4 bytes | It changes the protocol and the cache's index, and halves a cost that is several times the saving. |

The near cache is off by default, and its page now says from which rate it pays.
