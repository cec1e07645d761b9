# The request path

## Problem

A node must answer a million item reads per second per core, while an untagged connection stays a
session: a pipelined `GET` sees the `SET` before it, and never goes back in version. A write takes
about 60 ms, so running a connection's commands one at a time would allow 16 writes/s.

## Design

- One socket read is copied once into the thread's array and parsed into offsets. Up to 32 commands
  form a batch whose rows are prefetched together. Replies are encoded by hand and sent with one write.
- A multi-key read encodes the items that pass the gate at once and records an offset for each that
  does not. Only those become objects, and their results are inserted when they arrive.
- Order is kept per key (`KeyLane`), not per connection. Options that were reasoned about, not built:

| option | why not |
| --- | --- |
| One command at a time | 16 writes/s per connection. |
| Reads wait for all earlier writes | With 3% writes, a pipeline waits 60 ms about every 33 commands. |
| One lane per slot | A hash tag puts a whole bulk load into one lane. |
| Keeping a key's forwarded writes on one link | A refused write that moves to another replica can overtake its successor. Storing only the last of a waiting run of `SET`s gives the same final state without that case. |

## Measurements

A shared 32-vCPU machine at a load average of 43 to 52, so the figures are only comparable within a
row. One node of a live three-node shard with `io_threads=1`, against Valkey; 1 million keys of 16
bytes with 200-byte values, uniform; `valkey-benchmark -r 1000000 --threads 3`, 50 connections, which
does not check values. Thousands of item reads per CPU-second of the whole process, three
alternating runs:

| request | Currant | Valkey |
| --- | --- | --- |
| `GET` | 45, 48, 45 | 69, 65, 69 |
| `GET`, pipeline 16 | 423, 437, 468 | 482, 424, 472 |
| `MGET` of 20 | 526, 565, 617 | 593, 572, 567 |
| tagged `CGET` with a token, pipeline 16 | 292, 363, 369 | |
| tagged `CMGET` of 20 with a token | 462, 488, 498 | |
| `MGET` of 20, pipeline 8, the serving thread's CPU only | 1284, 1324, 1277 | 933, 887, 826 |

So the item path passes a million per second when system calls are amortised, but at ordinary batch
sizes the node only matches Valkey, and it is a third behind on single `GET`s. A `perf` profile of
`GET` at pipeline 16 gave 44% to the I/O thread's kernel time, 14% to the prefetch's cache misses,
about 23% to the rest of the Java code on that thread, and 11% to the replica thread.

The replica thread costs 13% of a core on an idle node on this machine: about 1,000 wake-ups a second
for 2 ms heartbeats to and from two peers. The guess that an idle node would be nearly free was wrong.
Not yet tried: io_uring, a reused receive buffer, and dropping the second, empty `recvmmsg` of each wake-up.
