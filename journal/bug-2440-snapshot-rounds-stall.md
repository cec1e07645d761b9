# Bug 2440: a snapshot's rounds stalled on a short disk

**Found by** a model, with the first test of [bug 1190](bug-1190-snapshot-needs-room-for-two-copies.md) that counts the output of compactions. It was not run on real processes.

**How it showed.** With 33 MB of rows, table files of 1 MiB and 22 MiB free, 8 of 14 catch-ups stopped in the fifth round, and had not ended after 60 s. The disk never filled, but every compaction was aborted.

**Cause.** Each import flushes metadata, which sorts after all rows, to level 0. A database below the base level's 2 GiB has no level in between, so the imported file goes there too.
Once level 0 had 16 files, their automatic compaction covered all rows from that round to the metadata. It did not fit, and its aborts also stopped the round's own compaction.

**Wrong guesses.** A scan that keeps replaced files, and a last round that exceeds its estimate. A list of the files showed that the aborted output matched the rows after the round. With a base level of 8 MiB, no compaction was aborted in ten runs.

**Fix.** Each round also compacts the metadata, so level 0 stays short.

**Test.** `DiskSpaceTest.snapshotRoundsAndTheirCompactionsNeverFillTheDisk` failed in those 8 runs. It passed 31 of 31 with the fix. In the 15 runs that logged it, at least 6 MiB stayed free.

**Cost,** by reasoning. Each round also rewrites the table files that the flushed metadata and index entries overlap. A snapshot that fits is unaffected.
