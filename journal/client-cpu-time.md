# The Java client's CPU time

## Problem
At full size the clients saturate before the nodes. The target is half of release e6180f52's CPU time in one shard's peak mix. **It is missed: the ratio is 0.92 to 1.07.**

## Method
A throwaway driver on the public API read 250,000 items/s, half singly and half in pages of 20, and wrote 7,500, with Zipf keys among a million. It checked each value's length and three of its bytes. It made the due calls every 0.2 ms.
Single-voter shards ran behind a user-space tunnel with 20 µs of delay, so the client paid for no receiver's work. The figure is the I/O thread, the collector and the caller's time inside its calls, on two vCPUs of a shared Intel Xeon, with ZGC and no near cache.

| cores in three alternating runs of 4 to 5 s | e6180f52 | now | ratio of the medians | read p50, ms |
| --- | --- | --- | --- | --- |
| One shard | 0.31, 0.35, 0.35 | 0.34, 0.31, 0.33 | 0.96 | 1.82 to 1.58 |
| One shard with TLS, before the last change below | 0.45, 0.47, 0.44 | 0.42, 0.41, 0.43 | 0.92 | 2.03 to 1.49 |
| Four shards with TLS | 0.53, 0.47, 0.52 | 0.56, 0.58, 0.53 | 1.07 | 1.47 to 1.44 |

Eight shards were not run. The profile of four shards shows no new item that explains their 7%.

## Changes
| change | gain by itself, with one shard and TLS |
| --- | --- |
| [Waking for replies instead of polling](client-delays.md), with the other changes since the release | None: 0.47, 0.47, 0.47 cores |
| Parsing lengths, lines and versions eight bytes at a time (`Words`); copying a chunk's read options instead of encoding them again; one clock read and one lambda less per call | Together 0.47 to 0.42 cores. They were not timed apart; in the profiles, the first took reply parsing from 15% of the I/O thread to 9%. |
| Polling again at once after a large read | At a `coalescingInterval` of 1 ms the thread read 33 KB of TLS per interval, and failed a fifth of the calls, as e6180f52 does. Now none fails, at 0.36 cores. |

## Roofline
Shares of the I/O thread with one shard and TLS, which is 82% of the total:

| cost | share | avoidable? |
| --- | --- | --- |
| `read`, `write` and waking | 21% | With fewer packets, and so more delay |
| The JDK's TLS, with its copies | 16% | One copy of about 1.5%. Native TLS would be a dependency. |
| Decoding, and allocating the results | 25% | A value and its `ReadResult` are 230 of the 690 bytes allocated per item. |
| Taking, routing, encoding and completing requests | 33% | Mostly cache misses on a request of 300 bytes that the caller's core wrote |

The first two rows, the results' allocation and the caller's share come to about 55% of the release's time. So half is out of reach while each call is one command. Four times the interval saved only a further 5 to 14%.

At a real client's rate of 42,000 items/s with a near cache, an item costs 5 µs instead of 1.7, since each wake-up finds cold caches. A whole `bench` process at that rate used 0.16 cores for I/O, 0.13 for its generator with the cache's lookups, and 0.05 for its checker. The generator's largest item, sleeping, was 0.03 cores, so it was left alone.

## Not built
- **Merging a chunk's single reads into one `CMGET`** would save about a quarter of the bytes and much of the node's parsing. But one read that waits at the gate would delay 30 others, so it needs a command whose items are answered apart.
- **Options that persist on a connection** would save 100 of a read's 150 bytes, and need a protocol change.
- **A smaller request:** five fields serve only writes. Estimated at 2 to 3%.
- With `coalescingInterval` 0, the driver at 42,000 items/s used *less* CPU time in two runs, 0.13 to 0.15 cores against 0.22. Its calls come in batches anyway. The kernel may then run both threads on one core, with warm caches; that was not checked.
