# Writing rows to RocksDB

## Problem
Entries arrive in any order, from the live stream, replays, snapshots and repair. The highest version must win, and the replica
thread cannot wait for a read.

## Blind merges
With the version first and big-endian, the bytewise greatest value is the newest, and RocksDB's built-in `max` operator picks
it. Tests confirm this across memtables, table files and ingested files, with versions that differ in a byte's sign bit. The cost is
that a miss consults every level's Bloom filter instead of stopping at the first match. Read-before-write was not built: RocksDB
reads about 200,000 rows/s per core, and a snapshot could not be ingested as files.

## Key order
Keys were going to be ordered by slot and key. A Redis cursor is a number, though, and hash tags can put all keys in one
slot, so a cursor of whole slots has no bound on a page. A CRC-32C after the slot costs 4 bytes per row and gives a 46-bit
cursor that every replica understands.

## Writer threads
Bulk load of 2 million rows, alternating, with a load average of 60 to 70 on 32 cores:

| writer | rows/s | writer CPU per row, µs |
| --- | --- | --- |
| one thread, comparator sort, every 20 ms | 187k, 172k, 151k | 4.1, 3.9, 3.6 |
| four threads by key hash, primitive sort, every 50 ms | 214k, 156k, 189k | 5.3, 5.2, 4.8 |
| four threads by slot, every 100 ms (15 and 50 million rows; not alternated) | 279k, 279k | 4.1 (50 million) |

One thread cannot exceed about 270,000 rows/s. Four have room for a million, and use `unordered_write` so that they do not queue
behind each other. Splitting by hash was a mistake: it thins out each sorted batch, and memtable insertion is cheap only when
consecutive keys are close.

The guess that the writer was the only limit was wrong. The benchmark's single driver thread, which creates, logs and installs each row as the
replica thread does, takes 2 µs per row and also waits for each flush. About half of its samples are memory stalls in the
cache's index and eviction. Prefetching a batch's index cells before installing it is the next thing to try.

## Compaction
Compaction threads run at the lowest CPU priority, and write stalls start only at 400 level-0 files, because a snapshot adds a hundred
disjoint files at once. The price showed in the 50-million-row load on the overloaded machine: level 0 reached 46 files, and 12 GB of rows
took 22 GB during one compaction. Read latency during compaction has not been measured.

## The native library
RocksDB extracts its library to the temporary directory and deletes it at a normal exit. Test runs had left 25 copies within half an hour. The
node now deletes the file as soon as it is loaded.
