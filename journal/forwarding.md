# Failover of forwarded requests

## Problem

A read of a frozen node's key should cost the nearest round trip plus 10 ms. A frozen node closes no
socket, and a live node may rightly hold a read for 70 ms at its gate.

## Options

| option | verdict |
| --- | --- |
| Hedge each read after a latency threshold | Not built. It duplicates every read that waits at the gate, so it needs a budget, and a learned threshold creeps upward. |
| Suspect a link that is silent while a `PING` is outstanding | Chosen. A live node answers `PING` even while reads wait, so only real silence moves reads, and no budget is needed. |

While replies are awaited, a link is probed every 2 ms. The threshold is 5 ms plus 1.25 times the
minimum round trip. The first request for a shard opens links to all its replicas, so that a failover
needs no handshake and the nearest replica is known. `BUSY` does not cause a failover, which would
spread an overload to other regions.

The probe is now `HEALTH`, since a node that hears no peer still answers `PING`, and reads waited there until their deadline. A degraded
node is the last choice, and its reads also go to a ready one.
The probe names the cluster. Before, another cluster's node on a dead node's port said `READY`, and then failed every call with `ERR` for its
token; no test ran two clusters. With `LOCAL`, such a token now gets `UNAVAILABLE`, so the earlier Java client fails over too.

## Measurements

Sequential `TAG 1 GET` through `a0` for a key of `a1`, with a 12 ms round trip to the next replica, on
a shared 32-vCPU machine at a load average near 50. No read failed.

| state of `a1` | reads | p50 ms | slowest ms |
| --- | --- | --- | --- |
| healthy | 3,000 | 0.7 | 7.5 |
| frozen, three runs | 150 each | 14.8, 14.6, 14.7 | 25.7, 22.1, 21.9 |
| 0.5 s after it accepts writes again | 500 each | 0.6, 0.3, 0.2 | 6.8, 4.7, 4.2 |

The slowest read of a freeze misses the 22 ms limit in two runs of three. It has not been measured on
an idle machine.

## Large values

A connection's window counts the bytes of its requests, and a forwarded read's size is unknown until its reply arrives. So a pipeline
put thousands of large values on the one link that all connections share, and into memory. The promise check's pipelines have 12 small values.

| option | verdict |
| --- | --- |
| Stop reading the link | Stops every other connection too. Not built. |
| A window of reads, from the sizes so far | A thousand small values open it for a thousand large ones. Not built. |
| **`MAXVALUE`: the target returns only the length of a value over 4 KiB, and the connection's `ValueWindow` admits a second request** | A bound for any mix. A connection's only request skips the first step. |

Pipelined `GET`s through `a0` from a Python client, while another connection reads a small forwarded key. One run each on a busy machine:

| reads | before: `BUSY`, the other's slowest read | after |
| --- | --- | --- |
| 20,000 of 8 KB | 0, 594 ms, in 1.25 s | 0, 126 ms, in 1.58 s |
| 3,000 of 100 KiB | 2,237, `BUSY` | 0, 68 ms |
| 3,000 of 1 MiB | 2,898, `BUSY` | 0, 58 ms |

## Pages

A page's foreign keys were forwarded as one `CGET` each, with a timer and a token each. They now leave as one `CMGET` per shard, of at most 31 keys, so that the largest values stay within the limit on
replies. A node refuses a `CMGET` item by item, so the router moves the whole page on if any item is `UNAVAILABLE`; resending single keys would ask the refusing node again.

`MGET` of 20 with half of the keys foreign, thousands of items per CPU-second of the forwarding node, both builds in turns of 200 ms on one core of a busy machine: 360, 600 and 406 before,
581, 752 and 463 after (e892d09). Each key still has its own operation, lane and decoded reply.
