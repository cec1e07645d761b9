# Bulk catch-up and drift repair

## Problem
A node that missed 50 million writes must serve within 60 s. A replay goes through the log and the replica thread, at 140,000 to
280,000 rows/s in these runs, so it would take three minutes or more. Sorted files bypass both.

## Rows or files on the wire
Sending the donor's table files would cost it no CPU, but they overlap each other, hold all slots, and vanish in compactions, so
the transfer could not resume, least of all from another donor. The donor iterates over a slot range instead, and the receiver writes
the files. Only this option was built.

## Measurements
An empty receiver, a donor that has just been bulk-loaded, both in one process on loopback, 30,000 live writes/s to both. The
machine was shared, with a load average of 5 to 125 on 32 cores.

| rows | variant | seconds |
| --- | --- | --- |
| 5 million | 8 connections | 2.1, 1.9, 3.1 |
| 15 million | 8 connections | 5.4, 9.9, 6.1 |
| 15 million | 16 connections | 18.7, 6.1, 6.4 |
| 15 million | 8 connections, no compaction on the receiver | 7.6, 5.4, 5.4 |
| 50 million | 8 connections, load average 84 | 60.0 |
| 50 million | 8 connections, load average 95 to 125 | 83.6 |
| 50 million | 8 connections, load average 70 to 80 | 54.0 |

The 15-million variants alternated. Neither more connections nor suspended compaction gained more than the noise, so both were dropped.
In the 60 s run the first quarter took 22 s, and the replay of the writes made meanwhile took about 10 s.

The 60 s target is therefore not shown. Every 50-million run had two to four runnable threads per core, and a donor that was still compacting its bulk
load. The 15-million rate would give about 20 s, but that is an extrapolation. Two costs remain to cut: the donor merges some 45 level-0 files per row, and the
final replay repeats rows that the live stream has already delivered.

At 15 million rows a snapshot moves about 2.5 million rows/s, ten times a replay. The donor chooses it when the replay exceeds an eighth of its rows.

## Mistakes found
- A donor that has imported a snapshot but not finished its own fetch has a replay floor above its `visibleThrough`. The simulation showed that
  chunks stamped with `visibleThrough` make the snapshot repeat forever. The first implementation avoided the loop by lowering the floor, but then a peer
  completed its fetch without the imported rows. A chunk now carries the greater of `visibleThrough` and the imported clock.
- That rule must not use the floor of a log that was replaced after damage: that floor is high because rows were lost. A receiver would have skipped those
  rows at the next donor too.
- At 60,000 writes/s the default log covers about a minute, less than a large snapshot takes, so the replay after it would always be refused. A
  donor now pins its log while it serves a peer.

## Pacing
Lowering the donor threads' priority was rejected without a measurement: a descheduled Java thread delays every safepoint. They pause
instead while the server reports high read latency. The effect on read p99 has not been measured.

## Drift repair
Leaving out rows newer than a settled clock is not enough. A key that was just rewritten on one replica is left out there, while the other
still counts its old version. Each side therefore sends the hashes of its unsettled keys, and both leave out the union. The cost is 8
bytes per recently written key.
