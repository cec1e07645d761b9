# K44: the compaction after a purge made every voter restart in a loop

**Found by** the model tester for storage, after deleting a fifth of the keys on disks that were 67% full.

**Cause.** No compaction looked at the free space. `ENOSPC` stopped the replica, and the reopened one started the same compaction. Automatic compactions and those after a move had the same flaw.

**Fix.** `CompactionLimiter` watches the free space, and aborts all compactions when it falls to a third of what they started with, or to 1 GiB if that is less.
They resume after 1 to 60 s. An aborted full compaction waits for the next purge. A start on a nearly full disk first deletes the outputs of interrupted compactions.

Refusing a compaction whose input exceeds the free space, as RocksDB's `SstFileManager` does, was rejected: after many overwrites or deletes, that compaction is the one that frees the disk.

**Test.** `CompactionLimiterTest`. Directories that 9bc03b84 left in the loop, with the disks filled to 100%, served all rows without a restart.

**Cost** (reasoned). One `statvfs` per second, and more below 9 GB of free space. Where a compaction never fits, deleted rows keep their space. RocksDB looks for the abort only every 100 keys,
so values of 1 MiB can still overrun a reserve of less than about 400 MiB.
