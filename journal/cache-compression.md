# Compressing cached values

## Problem

A cached row with a 16-byte key and a 200-byte value took 265 bytes, and memory sets the number of shards. The target was 120 for JSON.
A zstd dictionary took 276 to 406 ns to decode such a value in C++, and a symbol table after FSST 32 to 77. A partial list of Maven Central had no FSST library, so the codec is written here.

## Design

- **Tables are private to a node's cache.** They end with the records that use them, so none can be lost or mismatched, and no format changes.
- **The record header did not grow.** The table id and the decoded length use values of the 21-bit length field that no uncompressed value has. That allows 63 tables and 8 KiB.
- **An id is reused** only when no row has it. A paused reader can still be at a released record, whose stamp is unchanged, so the reuse advances the epoch that readers already check.
- **With all ids in use**, the least used table's rows are encoded again. Evicting them would be simpler, but a long load whose content drifts would keep evicting its newest rows.
- **The index takes a twelfth of the cache**, not a sixteenth, which allowed only one row per 160 bytes. Values that do not compress lose 2.2% of their capacity to that.

## Method

Four cores of a shared Intel Xeon virtual machine. One node with one I/O thread, 2 million rows of 16 + 200 bytes, uniform keys. The C driver checks each value's length and its first 12 bytes.
"Before" is dae2db3a with the cache's classes of 8aee134e, and "after" is dae2db3a. Both nodes ran at once, and the driver alternated between them for 1 s each. Rates are thousands per CPU-second of the node.
Offers are synthetic, without titles. Packages are JSON records of Debian's package index, and text is its descriptions. Rows were cut or concatenated to 200 bytes.
The trainer's weights were chosen on these four data sets; the first guess was within 4% of the choice.

| values | bytes per row | `MGET` of 20, before | after | pipeline of 16, before | after | `SET`, before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Offers | 265 to 114 | 1916, 1908, 1920 | 1401, 1418, 1427 | 1259, 1245, 1330 | 1093, 1016, 1091 | 96, 117, 128 | 97, 112, 95 |
| Offers, an earlier run with less warm-up | 265 to 114 | 1518, 1356, 1346 | 720, 1066, 1055 | 1002, 940, 1093 | 690, 746, 745 | 91, 86, 91 | 79, 83, 77 |
| Packages | 265 to 150 | 1777, 1825, 1449 | 948, 1112, 962 | 1175, 1221, 1325 | 810, 932, 844 | 99, 98, 111 | 84, 98, 114 |
| Random, 6 bits per byte | 265 to 270 | 1666, 1805, 1799 | 1534, 1612, 1407 | 1147, 1317, 1294 | 1199, 1169, 1256 | 125, 130, 126 | 123, 122, 125 |

Loads, in thousands of rows/s: offers 163 to 136, 197 to 193 and 280 to 230; packages 269 to 218; random 251 to 243.
The 5 more bytes of a random row are the index, whose doubling steps moved. **The loss of `MGET` on random values is not explained**: in one JVM, such a read cost only 5 to 90 ns more.

`RowCache` alone, every byte checked; medians of three alternating runs:

| values | bytes per row | ns per install | ns per prefetched read |
| --- | --- | --- | --- |
| Offers with two UUIDs, 200 bytes | 264 to 140 | 424 to 1,075 | 169 to 406 |
| Text, 200 | 262 to 176 | 319 to 1,519 | 170 to 543 |
| Text, 40 | 104 to 93 | 271 to 560 | 145 to 225 |
| Packages, 4,000 | 4,065 to 1,498 | 1,812 to 17,470 | 499 to 3,432 |
| Random, 200 | 263 to 266 | 401 to 378 | 170 to 202 |
| Random, 4,000 | 4,065 to 4,069 | 1,656 to 2,077 | 467 to 516 |

The codec alone, for 200 bytes: offers 35 bytes, 455 ns to encode and 75 to decode; with UUIDs 66, 661 and 135; packages 67, 784 and 152; text 103, 1,136 and 266.
So decoding takes 2.1 to 2.6 ns per code, against about 1 in C++ on another processor, and **misses "tens of nanoseconds" for all but the offers**. Inside a node, an offer costs about 180 ns more.

## Tried

| change | result |
| --- | --- |
| Score a symbol by length + 2, not by length | 1 to 3% smaller. Kept. |
| Truncate a concatenation of over 16 bytes, rather than drop it | Offers 5 to 11% larger with scores by length |
| 14 rounds in place of 8; twice the samples | At most 4% smaller |
| Decode eight codes per step into a scratch buffer, and copy | Offers 114 ns against 75, and text 238 against 266. No gain in a node. |
| Forbid inlining of the decoder | No change |
| Prefetch only up to the record's size, not five lines | No gain for offers, and about 13 ns worse for random values, within the noise. It is in dae2db3a and the figures above, and was then removed. |

Three planted bugs each failed a test: no new epoch at an id's reuse, no re-encoding, and no restoring of the bytes after a decoded value.
One `bench` run with 100,000 JSON offers, a cache of 8 MiB and a killed node checked 523,216 reads without a violation.

## Encoding once, at the coordinator: not built

From the figures above, it would save two of three encodings, about 1.3 of a write's 63 µs. It would remove 130 to 165 of a write's 308 log bytes, as much from each copy on the wire, and 55 to 68% of RocksDB's 243 bytes per row. These are estimates.

A table would be an immutable row under a reserved key, named by its hash and committed before any value uses it. A replica would have to hold it before it votes for such a value. Snapshots and slot moves would send tables first, and backups would decode.
A table could be deleted only after every row and log record with it is gone. Each of these paths could make committed data unreadable, for 2% of the CPU time. Block compression in RocksDB could give most of the disk gain without that risk.

## Leads

- Symbols of 32 bytes, written by one vector store. The Vector API is still an incubator module.
- Keep the most read rows uncompressed: under Zipf traffic, most reads would then decode nothing.
- Encode the rows of a bulk batch on another thread than the replica's.
- Rows that were cached before the first table stay uncompressed until they are written again: 0.4 to 0.5% of the rows above.
- In a full cache, a value that encodes longer than its predecessor needs a new record. The effect on evictions was not measured.

## Codes of 12 bits

In a node, decoding took 31% of an `MGET` of `bench`'s offers, which have a hexadecimal id and a title and need 64 codes. The loop is bound by its instructions. One JVM, lowest of 120 passes, ns for one offer:

| Decoder of 8-bit codes | ns |
| --- | --- |
| As it was | 147 |
| Four codes from one load, with a test for escapes; also with a test of the end after each code | 110; 115 |
| The same, reading the table from its fields | 164: ZGC checks each load of a reference |
| Eight codes from one load | 129 |
| `sun.misc.Unsafe`, without any check or escape | 78. Not kept: the JDK is removing it. |

So the codes had to become fewer. A table now has 4,096 symbols, of which 256 are the single bytes, so there is no escape either. The encoder tries prefixes of 8, 5, 3 and 2 bytes in one hash table.
Each cell is offers / packages; times are the lowest of 80 passes.

| Codes, and training values | Bytes | Decoding, ns | Encoding, ns |
| --- | --- | --- | --- |
| 8 bits, 256 | 65 / 67 | 149 / 165 | 826 / 922 |
| 12 bits, 256 | 60 / 68 | 104 / 104 | 993 / 1,155 |
| **12 bits, 1,024** | 54 / 57 | 93 / 94 | 844 / 1,035 |
| 12 bits, 2,048 | 52 / 55 | 93 / 99 | 833 / 1,255 |

Twelve rounds, a minimum pair count of 2, and a bonus for short symbols each changed the size by under 2%. A training now takes about 60 ms, so steady values get one per 128 MiB. Compression starts after 2 MiB, not 1.

In a node ([method](read-loop.md#method), 15 turns), `MGET` went from 0.71 of Valkey's rate to 1.03 for offers, and from 0.80 to 1.14 for packages. Rows went from 142 and 137 bytes to 130 and 133.
The cache alone reads a prefetched offer in 267 ns instead of 347, and a random value in 186 with either codec.
