# Client TLS in BoringSSL, and reconnect storms (bug 507)

## Problem

TLS connections went through Netty's pipeline and the JDK's `SSLEngine`, so they had neither batched system calls nor allocation-free records. A TLS `GET` reached 0.70 of Valkey's rate per CPU-second, where plaintext reached 0.92.
When 14,000 connections reconnected, two handshake threads fell behind the 10 s that a connection has to authenticate. They then spent their time on connections that were already closed.

## Options

| Option | Verdict |
| --- | --- |
| The JDK's engine, called from `DirectIo` | Not built. It leaves the handshakes as slow, and slower still after a restart, when storms happen and nothing is compiled. |
| Netty's `SSLEngine` for BoringSSL | It closes its output when it reads `close_notify` (`closeAll` in `ReferenceCountedOpenSslEngine`). A client that half-closes would lose the replies of its writes. It also runs key exchanges on the calling thread. |
| Kernel TLS, or a record layer of our own | Needs the traffic keys. This kernel has no TLS module, and records are no place for home-made code. |
| **BoringSSL through `netty-tcnative`'s own calls** | Chosen: three calls for each direction and no allocation. The package is named `internal`, so an upgrade of Netty must pass `ClientTlsTest`. |

`TlsHandshake` runs each whole step on a worker, and skips the steps of closed connections. The channel stays on its I/O thread, whose limit of accepts per poll spreads a storm out.
Links between nodes keep the JDK, whose trust manager checks the cluster secret. They are few, and carry batches.

## Reads

Method: [read-loop.md](read-loop.md#method). Random values, AES-128-GCM, thousands of items per CPU-second, median and range of 21 turns.

| With TLS | Valkey 9.1 | JDK | BoringSSL and `DirectIo` |
| --- | --- | --- | --- |
| `MGET` of 20 | 988 (847 to 1,079) | 1,028 (462 to 1,150) | 1,397 (971 to 1,611) |
| Pipeline of 16 | 653 (464 to 813) | 730 (555 to 830) | 994 (647 to 1,179) |
| `GET` | 120 (91 to 135) | 77 (52 to 98) | 142 (90 to 166) |

## Storms

One node with one I/O thread on two cores. 14,000 connections start at once, and each reads one key. Sixteen others read 100,000 items/s in pages of 20, and their p99 covers 6 s (10 s in the first row).

| Build | Served | Seconds | Node's CPU seconds | Others' p99, ms |
| --- | --- | --- | --- | --- |
| JDK; `max_connections=10000`, P-384 | 5,874 | 25 | 50 | 16.8 |
| BoringSSL; P-384 | 14,000 twice | 26, 21 | 25, 18 | 17.6, 3.6 |
| X25519, and no ticks for idle connections | 14,000 three times | 3.0, 6.0, 5.5 | 3.7, 4.3, 3.9 | 28.1, 2.5, 4.2 |

- The guess was 0.2 ms for a handshake, and the profile showed 1 ms of generic Montgomery multiplication. The driver's OpenSSL preferred P-384. The node now applies its own order of groups, at the price of one more round trip for such a client. The driver now offers X25519, so the last row changes both ends.
- The tick of 50 ms visited every connection, and took 3% of the node's time in the storm. It now skips a connection that has nothing in progress, until its next input or the thread's next stall.
- Times above 3 s come from the listen queue of 4,096: the kernel drops further SYNs, and clients repeat them after whole seconds.

### The first storm after a start

Later storms kept the others within 10 ms, but a node's first did not, and that is when storms happen. Each figure is the others' p99 in ms over 9 s, on a freshly started node of two cores. All 14,000 connections were served in every run, in 3.2 to 4.2 s.

| Change | p99 |
| --- | --- |
| None | 28, 22, 118; 13.6 on four quiet cores |
| 4 accepts for each poll instead of 16, and no paced sleep after one | 22 |
| That, and the table of descriptors grown at the start | 21, 20, 17 |
| The accepts, and handshake threads at nice 10 | 19 |
| All three | 5.9, 8.8 |
| **All three, at nice 5** | 5.8, 5.5, 6.3; 5.9 in a second storm |

Neither the table nor the priority helped much alone, since a p99 shows only the larger of two delays. The limit on accepts was never removed again, so its own gain is not established.
Nice 5 keeps a third of the default weight; at 10, a node with saturated cores could miss the 10 s for authentication. Closing 14,000 connections at once still delays a few reads by up to 30 ms.

## A fleet of clients

`benchmarks/fleet.sh --keys 200000 --warm-up-s 8 --duration-s 4` at 6f8dbe0b, once, on 32 quiet vCPUs of AMD EPYC. The node had four cores, and served 83,333 items/s beside 7,500 writes/s. A shard's 1,000 clients are 333 in each region.

| Java clients at the node, without near caches | Node's cores | Of those, I/O threads | Read p50 / p99, ms |
| --- | --- | --- | --- |
| 16 | 0.91 | 0.58 | 1.13 / 2.38 |
| 333 | 2.01 | 1.41 | 1.35 / 4.69 |

The run met its time limit before the result for 1,000 clients at one node, and before any with near caches. It connected its clients one after another, which is the likely cause, and it now uses 32 threads.
On five shared cores, 333 clients saturated the load generator. There, near caches of 16 clients cut the bytes on loopback from 57 to 42 MB/s, at 60,000 items/s.
