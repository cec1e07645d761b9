# Hot keys, slow commands and large replies

A key with 5,000 writes/s appeared nowhere, because only refused reads were counted by key. Nothing showed who read 900 KB values.

- Hot keys reuse the latency sample, about one command per millisecond and thread. It takes at most four keys of a command, and skips them if
  another thread holds the table's lock.
- Redis times every command. Here a small cached reply is not timed, which saves a clock read; a waiting command or a large reply is.
- A 900 KB read is fast, so `SLOWLOG` would not show it. `CLIENT LIST` keeps each connection's last large reply and its key.
- `DBSIZE` reads every row. RocksDB's estimate said 18 for 11 keys, which would mislead anyone who checks an import. It covers one shard, because
  cluster clients add up the nodes.

## Cost

One I/O thread, 100,000 Zipf keys of 200 bytes, 50 connections, pipelines of 16, every value checked
(`benchmarks/comparison/run resp`). Four runs of 3 s each, alternating; thousands of items per CPU second.

| | before (747edac) | after (c760219) |
| --- | --- | --- |
| `GET` | 464, 373, 493, 459 | 556, 544, 456, 387 |
| `MGET` of 20 | 1,887, 1,842, 1,832, 2,117 | 2,552, 2,112, 1,902, 1,510 |

The runs vary by a quarter, which hides any small cost, so a profile bounds it. At 750,000 `GET`/s, recording had 26 of the I/O thread's 1,280
samples in Java code (2%), 15 of them for hot keys. Time in system calls is not in that total.
