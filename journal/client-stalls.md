# Delays that the Java client added to its own tail

## Problem
On separate machines, with one shard and a bare round trip of 2 ms, a third of the Java client's slowest 1% were misses that had queued for 4.8 ms and then waited 3.6 ms for a lease ([the stages](read-stages.md)).

## The near cache's resizes
The queueing fell in the same two seconds on 11 of 12 clients. The first guess was the scheduler, since 4 ms is one tick. But the stalls lay inside the handling of replies, and came as the cache of 256 MB was about to fill:
its 64 segments all resize at 8,192 rows.

A program put 620,000 rows into such a cache under ZGC, three times per variant, alternating with the old code.

| variant | 32nd longest put, ms | all puts, ms |
| --- | --- | --- |
| Before | 1.2 to 2.6 | 415 to 657 |
| Each slot stores its home index, so that a resize loads no row | 1.4 to 2.2 | 405 to 565 |
| 16 tables per segment | 0.24 | 660 to 718 |
| **At 256 rows, a segment makes room for all rows that will fit** | 0.04 | 245 to 257 |

The rows' loads were a wrong guess. The chosen variant allocates the slots of a full cache, about 8% of its size, once 3% of it is used. A segment still resizes if its rows become much smaller or larger.
