# The cost of a read

## Method

One node with one replica and one I/O thread, 2 million uniform keys of 16 bytes with values of 200, and 50 connections in closed loop. A C driver checks every byte.
All servers stay up on one core of a shared Intel Xeon virtual machine (Emerald Rapids, 2.1 GHz), and the driver gives each 150 ms in turn. Other work makes single turns differ by up to a factor of 2, so a ratio is the median over pairs of adjacent turns.

## The roofline

Profile of an `MGET` of 20 random values at the start, in ns for one item. Valkey took 1,090, so twice its rate allows 545.

| Part | Measured | Floor |
| --- | --- | --- |
| Kernel, including the client's TCP input on loopback | 350 | 350 |
| Prefetching: one line of the index and five of the record | 110 | 60, with prefetch instructions, which Java lacks |
| Hash, lookup and copy | 180 | 40, estimated |
| Parsing, slot, gate and reply | 280 | 60, estimated |
| Other threads | 30 | 0 |

The floor is 510. A single `GET` took 7.9 µs, of which the kernel had 5.9.

## Prefetching across sockets

A `GET` that is alone in its socket met three cache misses in a row, about 8% of its time. `DirectIo` now first decrypts or copies the short inputs of one poll, and `KeyAnnouncer` guesses each one's key. Their rows are prefetched together, and then the inputs are executed as before.
Parsing all sockets first would need a batch for each of them. A guess needs no state, and cannot change a result.

`GET` went from 1.05 of Valkey's rate to 1.18, over 25 turns.

## The cache's read

Each variant had a class loader of its own in one JVM, with 3 million rows, and they took turns of 20,000 reads in pages of 20. Medians of 300 turns, in ns for one read. The two groups ran at different times.

| Variant | Random | Offers |
| --- | --- | --- |
| Before | 197 | 330 |
| A constant segment of all addresses, in place of each partition's | 165 | 290 |
| Prefetch one line of every record at a time | 188 | 314 |
| Prefetch no further than the record's size | 241 | 341 |
| Prefetch only the first line | 335 | 419 |
| *Second group:* before | 206 | 256 |
| **The constant segment with one bounds check for each record and cell, and one line at a time** | 181 | 242 |
| The same with three lines | 311 | 229 |
| The same with every second line, leaving the others to the processor | 306 | 342 |
| The same, loading a record's later lines two reads ahead | 289 | 351 |
| The same, passing the prefetcher's hash to the read | 167 | 231 |

Loads that run ahead were expected to hide behind the work on earlier rows. They block retirement instead, and overlap only with their own record's.
Passing the hash would gain 1% of an item, and cross three interfaces; it was not kept.

## Result

At 8b8b9d9e, 13 turns: thousands of items per CPU-second, with the range. The node with packages had `poll_interval_ms=0`, which a saturated thread does not use.

| Request | Valkey, random | Random | Packages, compressed |
| --- | --- | --- | --- |
| `MGET` of 20 | 889 (837 to 989) | 1,083 (1,000 to 1,194) | 933 (832 to 1,465) |
| Pipeline of 16 | 670 (557 to 846) | 810 (653 to 1,154) | 725 (600 to 1,043) |
| `GET` | 114 (103 to 122) | 121 (117 to 132) | 120 (106 to 138) |
| `MGET` of 20, TLS | 741 (696 to 862) | 929 (852 to 1,070) | 809 (761 to 1,061) |
| Pipeline of 16, TLS | 512 (485 to 678) | 675 (611 to 786) | 657 (548 to 839) |
| `GET`, TLS | 97 (71 to 112) | 106 (86 to 134) | 101 (91 to 130) |

Every target is missed. At the start, five turns gave 1.18, 1.34 and 0.92 of Valkey for the first three rows of random values, so plaintext pages and pipelines show no gain within this noise. Several ratios are below those measured directly after their change; the gate gained other work meanwhile, and that was not separated from noise.
An item takes about 920 ns against a floor of 510. A node of three beside 1,000 writes/s was not measured: the one run of `benchmarks/read-cost/run valkey` failed on a port conflict, and its correction has not been run.

Leads: check the gate once for a page, since most of its tests do not depend on the key; keep the most read rows uncompressed; multishot receives in place of `epoll` for single reads.
