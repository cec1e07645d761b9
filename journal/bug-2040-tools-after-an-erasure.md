# Bugs 2040 to 2045: the tools after an erased shard

**Found by** a model that tested the operator's tools on real processes, by following the runbook. Each had a control that passed. They share one mistake: a tool assumed that an erasure affects only its own shard's past, and only jobs that write.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 2045 | A backup that spanned the erasure exited with 0, and replaced the good file with 2,070 of 30,000 rows. | It compared no generations. | It fetches them before and after the scan, and fails before the rename. | `LostWritesTest` |
| 2040 | A backfill of an old dump replaced 200 of 200 restored live writes. | `restore --shard` loads its rows as backfills. | The tool and the nodes refuse a backfill once a shard has lost writes, as after a purge. | `LostWritesTest` |
| 2043 | The source of a move was erased, and gave its slots away empty. The restore omitted 5,002 of 10,000 rows, and exited with 0. | It selects slots by the current map. | `cluster init --force` names the destination. The restore reads one row of every other slot, and exits with 3 if that key was never written, or was purged in a slot that the erased shard may have owned. | `ShardRestoreTest` |
| 2041 | `INCR` of an erased counter gave 1, which equalled its row, so the lost increment was not listed. | Equality was tested before the key's origin. | An equal key without a blind write is listed too. | `ShardRestoreTest` |
| 2044 | At nodes of 0.3.0, the restore revived three keys that updates had found missing. | Those nodes store no tombstone for that. | Below feature level 3, it asks each voter for its release, and refuses such a shard without `--purged-keys=write`. | `ShardRestoreTest`, `PreviousReleaseEndToEndTest` |
| 2042 | With both of two shards erased, the cluster started at feature level 1. | The level was restored only for a cluster of one shard. | It is restored unless another shard's voter has data. | `UpgradeFinalizerTest` |

Each test failed with its fix disabled. The scripts of 2041, 2042, 2044 and 2045 pass. So does that of 2043, since the fix of 2046. That of 2040 stops at the new exit code 1, which it does not expect.

## The nodes' refusal for 2040

From feature level 3 on, the coordinator refuses a backfill if its shard or an earlier owner of the slot has had a loss. `IGNORELOSSES` overrides that, and the tools send it for `restore --shard` and after `--purged-keys=write`.
`LostWritesTest.onlyASlotWithALossRefusesBackfills` in the server fails without the refusal. `ClusterInitEndToEndTest.backfillReplacesARestoredRowOnlyWithTheOption` is the former expected failure.

Rejected: a range of versions for restored rows, between backfills and live writes, needs a new format. It would also not be enough: a backup has no tombstones, so the backfill would still revive deleted keys.

## Cost

By reasoning. A backup makes two more requests to each shard, and `restore --shard` reads up to 16,384 more keys. A cluster that has ever had a forced recovery needs `--purged-keys=write` for a backfill, and a program of 0.3.0 can no longer backfill those slots. Below feature level 3, `restore --shard` exits with 3 if a sampled key of another shard was deleted and purged since the backup.

## What stays

- **2043.** From feature level 3 on, [the slots name the erasure](bug-2046-import-misses-loss-in-removed-shard.md), so only those are suspect. A slot that left the erased shard before finalization names none, and looks like one that never moved. In a destination that has purged, the restore then cannot name it. Only `cluster init --force` does, for a move that is running. `knownIssueSlotThatMovedBeforeFinalizationIsOmitted` shows it.
  Suspecting every slot at level 3 would close it, but nearly every restore of a cluster that deletes keys would then exit with 3.
- **2044.** A voter that served on 0.3.0 after the erasure, and was upgraded since, has left no trace of those updates. Its generation does not name the release that began it either, so the restore cannot even refuse. `knownIssueRestoreAfterAnUpgradeRevivesAKey` shows it against a mock node.
- **2040.** Below feature level 3, nodes refuse no backfill, since a node of 0.3.0 would reject `IGNORELOSSES` in the restore's own rows. `knownIssueBackfillAfterAnErasureIsAcceptedBeforeFinalization` shows it.

## No bug

`restore --shard` replaces a row that a client has backfilled since the erasure. The documentation of backfills says that they lose to a `restore`, so only that of `restore --shard` was corrected.
