# Bug 2047: an import started over after its only shard was erased

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** An import was interrupted, and clients overwrote 100 of its keys. The only shard was erased and restored. The rerun started at the first row, replaced all 100 writes, and exited with 0.

**Cause.** All copies of [the job's record](import-job-records.md) were in that shard, and a backup omits them.

## Options

| Option | Verdict, by reasoning |
| --- | --- |
| Put the records into backups | Misses a job that began after the backup, and a shard that is not restored. |
| Ask for `--restart` at every first run in a shard that has had a loss | Breaks every scheduled import there, for good. |
| **A local marker** | Chosen first. Unlike the local checkpoints of earlier releases, it can only stop a run. But another machine has none. |
| **Stop every first run until the operator has given up the lost jobs** | Added for that case. |

**Fix.** `JobMarker` stores the generations at the job's start in `--checkpoint-dir`, until the job has finished. A run that finds the marker but no record stops if a shard has had a loss since. Without a loss, another machine has finished the job, or the cluster was created anew.

**Tests.** `ClusterInitEndToEndTest.importStopsIfAnErasureHasRemovedAllCopiesOfItsRecord` fails without the check. `LostWritesTest.markerStopsARerunWhoseRecordWasErased` has the other cases. The tester's script passes.

**Cost.** One more request per shard, and one small file, for each run. An abandoned job leaves its marker. A directory that is not writable gets none, so that small imports still work there.

## A rerun on another machine

The cluster has lost every trace of the job, so the rerun cannot be told from a first run. `LostJobCheck` therefore stops every run without a record if each slot with a copy of the records has had a loss. `--ignore-lost-jobs` stores those losses beside the records, and later runs disregard them. `--restart` passes for one input.

A cluster without any key is exempt, so that an erased one can be loaded as before. The rerun can then undo only a delete that followed the erasure. A shard from data format 1 or 2 is exempt until it is erased, since its first start looks like a loss.

**Tests.** `LostWritesTest.rerunOnAnotherMachineStopsUntilTheLossIsIgnored` fails without the check. The end-to-end test above has a second checkpoint directory.

**Cost.** One more request per slot range for each first run. After a loss in all shards, scheduled imports stop until the operator passes the option.
