# The row cache

## Problem
RocksDB reads about 200,000 rows/s per core from memory. The target is 1.5 million including RESP, which leaves under 670 ns per item.
On this machine one dependent load from 1 GiB takes about 510 ns, or 240 ns with huge pages, and a lookup needs two: the index
cell, then the record. So the floor without overlap is about 480 ns, and the loads of a batch must overlap.

An on-heap cache library was not tried: it cannot prefetch a batch, and per-row objects exceed the 64-byte budget.

## Reads
5 million rows of 216 bytes, pages of 20, one thread, CPU ns per read, three alternating rounds on a loaded machine:

| | uniform | uniform, prefetched | Zipf 0.99 | Zipf, prefetched |
| --- | --- | --- | --- | --- |
| 4 KiB pages | 1,485, 1,369, 1,461 | 469, 431, 473 | 860, 725, 847 | 274, 250, 362 |
| huge pages | 718, 844, 780 | 278, 244, 232 | 535, 524, 562 | 297, 270, 274 |

Prefetching gains 3 times on uniform keys and 2 to 3 times on Zipf. Huge pages gain 1.6 to 2.1 times on uniform keys, and nothing clear on
prefetched Zipf reads. With 2,000 rows, all in the processor's cache, a read takes 100 to 120 ns, so instructions are now nearly half of the
cost. Huge pages are requested only once a partition holds 512 KiB, and the index doubles as it fills, so an idle node stays small.

Overhead is 45 bytes per row at 5 million rows.

### The order of prefetches
A C loop over 1.2 GB with huge pages, ns per record of 248 bytes in batches of 20, two runs:

| loads | ns |
| --- | --- |
| The first line only | 30, 37 |
| All five lines of each record in turn, as first built | 94, 97 |
| The first line of every record, then the rest (chosen) | 53, 57 |
| Prefetch instructions, which Java lacks | 33, 39 |

The likely reason is that five loads per record fill the load queue before the later records' page walks start. In the server this gave `MGET` 8 to 10%.

## Allocation and eviction
Slab classes waste memory when sizes shift, so records are appended to circular queues. An update that fits is made in place under a
sequence lock. A stamp in the record cannot protect a reader from reuse of the memory, as a value could imitate a header, so each partition also has a
counter that advances before freed memory is overwritten.

The policy follows S3-FIFO without its ghost queue: a probation queue of a sixteenth, and a main queue with two-bit read counts. The
counts live in the index cell, so a read never writes to a record. With room for 491,536 of 5 million keys, 78.4% of Zipf 0.99 reads hit after 4 million reads of
warm-up. Holding exactly the most popular keys would give 84%. A ghost queue was not tried.

## Never caching an old version
A blind write of an uncached key cannot know whether the disk has a higher version. The options were to leave it uncached, which makes every
bulk-loaded row a miss, or to read the disk first. Instead each partition keeps an upper bound on the versions of its uncached keys,
raised by eviction and import. Evicted rows are old, so nearly every live write exceeds the bound and is cached at once: a test
reads 10,000 written rows with no disk read.

A miss notes a sequence number before it reads the disk, and may fill the cache only if no key of its hash group was evicted or written uncached since.

Each guard was removed in turn to check the tests. They failed without the reuse counter, the sequence lock, the version bound, the
check on fills, and the eviction after an import.

## Closing
Unmapping under a lock-free reader would crash the process. Closing zeroes the index and returns the pages with `madvise`; the
address range is freed only when it is unreachable.

## Figures up to release 72d2396

A virtual machine with 32 AMD EPYC vCPUs and ext4, shared with other work (load average 5 to 125). Keys have 16 bytes and values 200.
These time the storage module alone, without RESP, the gate or replication.

| measure | result |
| --- | --- |
| Cache read, 5 million rows, uniform keys, pages of 20, prefetched | 232 to 278 ns of CPU (718 to 844 without prefetching) |
| Hits with a cache for a tenth of the keys, Zipf 0.99 | 78% |
| Catch-up on 5 million rows, over loopback, with 30,000 live writes/s | 1.9 to 3.1 s |
| The same on 15 million rows | 5.4 to 9.9 s |
| The same on 50 million rows, at a load average of 70 to 125 | 54.0, 60.0, 83.6 s |

```sh
export JAVA_HOME=/path/to/jdk-25
mvn -q -pl storage -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
run="$JAVA_HOME/bin/java -Xmx3g -XX:+UseZGC --enable-native-access=ALL-UNNAMED
  -cp storage/target/classes:storage/target/test-classes:$(cat storage/target/classpath)"
$run dev.currant.storage.cache.RowCacheBenchmark
$run dev.currant.storage.CatchUpBenchmark /tmp/catch-up 50000000 2   # needs 50 GB
```
