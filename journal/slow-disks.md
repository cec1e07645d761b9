# Reads while every disk is slow

## Problem

On an idle 32-core machine, `scenarios/catch-up.yaml` failed about 0.5% of its requests in bursts ([catch-up-at-scale.md](catch-up-at-scale.md)). It never did on the development machine.
A shorter recipe reproduced it in five of six runs, on the old and the new commit alike: import 25 million rows with `c0` dead, start the standard mix with a bulk load, then start `c0`.
For 2 to 12 s, reads in `a` and `b` took 200 to 500 ms or got the client's `BUSY`.

## Wrong guesses

| guess | what refuted it |
| --- | --- |
| The faster bulk ceiling | Half of the bursts came after the load had ended. |
| The whole virtual machine stalls, or its page faults do | Two small processes, one that slept and one that touched new pages, were never 60 ms late. |
| Deleting gigabytes after a compaction | With RocksDB's deletions limited to 256 MB/s, three runs failed 119,000, 64,000 and 4,000 items; without, 0, 134,000 and 65,000. The change was one `SstFileManager`, and was dropped. |
| Not the disk: blocking every `fdatasync` for 2.5 s at once failed few reads | That test was wrong. One long stall leaves only a few entries with one vote. Repeated short ones keep producing them. |

A third process wrote and flushed 4 KiB. In every burst, its flushes took 60 to 330 ms. The replicas share that disk, and it carried 400 to 1,100 MB/s of compaction and snapshot files.

## Mechanism

Delaying each `fdatasync` by 100 to 300 ms, through `LD_PRELOAD`, gave the same errors in a run of 40 s.

1. With `c` dead, an entry that has `b`'s vote may have been acknowledged, for all that `a` knows. Reads of its key wait for `a`'s flush. That is the design.
2. Hedged reads, and writes that a slow node refuses, bring another region's clock into the session. A stream's clock stands still during a flush, so that session's other reads escalate.
3. Only 256 of those may be on the replica thread, and the reads of step 1 held that room. The rest waited for their session although the peers' echoes had already answered them.
4. At 1 MiB of waiting reads, the node stopped reading the connection. That rule protects a saturated CPU; here the CPU was idle. The client then refused new calls.

## Changes

- A deferred read that an echo covers passes at once if its slot has no pending entry, as it would on the replica thread.
- While a flush takes over 50 ms, a connection may have 16 MiB of waiting reads.

Two periods of 4 s at 100,000 reads/s, the second with `c0` dead, one run each: 156,749 failed items before; no read and about 200 writes after, 83 of them at the kill. The two changes were not measured apart.

## What remains

Read p99 during such a period is 600 to 880 ms, so somewhat slower disks would reach the default deadline. One slow disk of three does not cause this. Step 2 could go if a stream's clock
advanced during a flush, which changes what a watermark promises; that was not tried.

Bug 1803 comprises this case and the plain reads at a voter that has just woken. On virtual time they have a p99 of 222 to 225 ms, and of 134 to 168 ms over all voters and the 4 s from the start of a freeze of 3 s; `StalledShardTest` has both as expected failures.
Its third case, a sale beside a cut link, has fallen from 16 to 42 ms to 10 to 12 ms.
