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
