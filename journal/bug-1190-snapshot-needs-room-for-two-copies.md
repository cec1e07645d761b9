# Bugs 1190 and 1802: a snapshot needed room for two copies

**Found by** models, in the work on [bug 1110](bug-1110-load-overruns-read-replicas.md) and in [its check](check-of-bulk-loads-and-upgrades.md).

| bug | how it showed | cause |
| --- | --- | --- |
| 1190 | A voter with less free space than its rows take never caught up. | A snapshot is imported over the old rows, which only a compaction removes. A voter must not discard its disk, which may hold one of two copies of a write. |
| 1802 | A read replica without room fetched several times a second, and held bulk loads at 3 MB/s. | Every fetch asked for a pause, and was repeated after 100 ms. The read replica did not discard its rows while the donor's size, with its replaced rows, exceeded the disk. |

**Fix of 1190.** A snapshot that does not fit is imported in rounds of a third of the usable space, and each round's slots are compacted before the next (`SnapshotRounds`). The rounds end cleanly, so the donor keeps its log. A donor's size that is too high now only makes the rounds smaller.

**Fix of 1802.** After a fetch has failed on a full disk, the next ones ask for no pause, and their delay doubles up to 5 s. Any other outcome resets both.

**Measured.** In one run of the test with 1.2 million rows of 1 kB, all outdated, and with the real sizes of the table files, 1.25 GB were replaced in eight rounds with 700 MiB free. That took about 15 s on four shared vCPUs.

**Wrong guesses.**

- A round was expected to need twice its size. Its compaction also rewrites the two table files of up to 128 MiB at its ends. So the first test, with 33 MB of rows, does not count a compaction's output. A second one does, with smaller table files, and found [bug 2440](bug-2440-snapshot-rounds-stall.md).
- Compacting only after a failed fetch was planned first. By reading, that loses the donor's log, and eight parallel downloads may finish no file.

**What stays,** by reasoning. The rounds need about 700 MiB, and more if level 0 has large files that span all slots. A round whose compaction takes over 30 s loses the donor's hold on its log. A catch-up that never ends for another reason still pauses bulk loads.

**Tests.** `DiskSpaceTest.snapshotFitsIntoTheSpaceOfTheRowsThatItReplaces` and `ReadReplicaLoadTest.readReplicaWithoutDiskSpaceRetriesRarelyAndDoesNotPauseTheLoad` fail without the fixes.

**Cost,** by reasoning. None for a snapshot that fits. Otherwise the rows are written twice. A node notices new space up to 5 s later.
