# Check of generations, the upgrade and job records

A model that had written none of the code tested 7570eb31, with unchanged programs as separate processes on 3 busy cores. It tested no later fix.

## Finds

Each showed at least twice, and its script passes with `--control`, which omits the trigger.

| Bug | Trigger | Effect | Cause | Script |
|---|---|---|---|---|
| 720 | A malformed line ends an import. A corrected copy is imported, and later piped. | The pipe resumes the first file's job. It overwrote a live write, or skipped 500 of 3,000 rows, with exit code 0. | The abandoned job keeps the index rows of the first key. | `pipe_resumes_job_of_another_file.py` |
| 721 | A pipe's producer dies inside a row. | The rerun starts at the first row, and overwrites live writes. | The incomplete row is only a bad row, so the job ends and deletes its record. | `failed_producer_ends_import_job.py` |
| 722 | An erased shard gets two old directories back, and its third voter is empty. | The generation stays. A running import exited with 0, with 1,984 of 3,000 rows. | By reading: the old disks vote first, so the empty one counts no recovering peer. With almost no data, the one run passed. | `old_disks_keep_generation.py` |
| 723 | `cluster init --force` of a shard that gave up slots | Its `@shard` scan misses the moved keys. | `CompletedMoves` gives them the handoff clock 0. | `erased_shard_scan_misses_moved_keys.py` |
| 724 | A changes cursor is used after `cluster init --force`. | It does not expire. The reader keeps erased keys, and misses a delete. | Nothing compares a cursor with the loss. | `cursor_outlives_erased_shard.py` |
| 725 | A reshard removes a shard after an import. | The changes feed returns the keys of job records. | `MovedChanges` lacks the filter. | `feed_returns_job_records.py` |
| 726 | A pipe with `--restart` has the first key of an interrupted file. | The file's rerun starts at the first row, and overwrites live writes. | The pipe deletes the file's job. | `piped_restart_deletes_job_of_file.py` |

Bugs 722 to 724 need the loss of W disks, and then follow the runbook.

## Runs under load

Six writers and four readers used `SET` and `MGET` at random nodes, with one writer per key. A checker searched their record for reads below an acknowledged write or an earlier read, and for values of refused writes.
It reported each of three planted violations.

| Run | Reads | Acknowledged writes | Violations |
|---|---|---|---|
| On e6180f52: a growth, a forced recovery, and a kill of all nodes. Then the upgrade with one excluded and one empty voter, an old disk of format 2, a shrink during an import, and a growth. | 153,912 | 8,474 | 0 |
| Three voters with 19 faults: kills of one node, of all, and of an import; pauses; cuts; old and empty disks | 376,896 | 9,024 | 0 |
| The same with a read replica per region and 9 faults, most of them at read replicas | 178,704 | 4,516 | 0 |

In the first two, all rows, the changes feed's user keys and the voters' digests were right. The upgrade kept a token and a cursor, and `@shard` scans covered the moved slots.
The second run was also meant to update imported keys before each resumption, but updated none, so it says nothing about such updates.

With one voter per shard, a destination that was erased during its copy and started with `--force` received all of its rows.

## Untried leads

- `BulkWriter`'s listener was only read. If a wait is interrupted after the listener threw, the exception surfaces in a later call.
- All voters on old disks, or the only voter of a shard, probably keep the generation too.
- An import whose client has an old slot map may not list an added shard's generation.
- `restore`, purges and the near cache beside a new generation; an interrupted `cluster init`; `replace-node --force` during an import.
- An upgrade with read replicas, after a purge, or with a local checkpoint.
