# K46: a lower log_retention_mb freed nothing on a full disk

**Found by** the model tester for storage, following the runbook.

**Cause.** The log was trimmed only after RocksDB had opened, which writes files. The disks had filled because a log below its base size ignored the free space.

**Fix.** With less than 1 GiB free, a start first opens the database read-only. It deletes spare segments, unfinished table files, a partial download, and the segments that the limits and
the checkpoint allow. A running log of any size now leaves as much free space as it takes, as docs/changes.md says.

The script's disks therefore no longer fill. A copy that fills them with 9bc03b84 went from 100% to 3% on the new build, with all rows.

**Tests.** `DiskSpaceTest`: `spaceIsFreedBeforeTheDatabaseIsOpenedForWriting`, `logOfAnySizeYieldsToAShortDisk`.

**Cost** (reasoned). A start on a nearly full disk scans the log twice. Segments after the checkpoint cannot be deleted, so a disk that holds nothing else still needs more space.

**Script.** In `reproductions/nodes_recover_from_full_disks.py`, another program fills the disks.
