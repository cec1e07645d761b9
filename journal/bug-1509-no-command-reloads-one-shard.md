# Bug 1509: no command reloaded one erased shard

**Found by** a model tester who followed the runbook on a real cluster.

**Symptom.** The runbook said to import the erased shard's rows again. `restore` refused a cluster with keys, a backfill was refused once any shard had purged, and `import` of an export reverted the intact shard: a sold-out item had 50 units again.

**Cause.** No command could select rows by shard.

## Options

Clients write to the shard from the moment that it is started empty, and cannot be kept away from one shard. So a filter alone is not enough. The verdicts are by reasoning.

| Option | Verdict |
| --- | --- |
| Plain writes | Replace what clients have written since the erasure. |
| Require an empty shard | Fails on any busy cluster. |
| A backfill | Fast and safe. But it is impossible after the shard's first purge, and it [loses to a skipped `EXPIRE`](bug-1506-backfill-meets-an-update.md). |
| Conditional writes | Always possible, but each needs a quorum read. |
| **A backfill, and then conditional writes for what is still missing** | Chosen (`ShardRestore`). |

The second pass is also the check. Neither pass replaces a client's write, so `restore --shard` needs no job record, and does no harm to an intact shard that is named by mistake.
A key that an update created from nothing is listed, with exit code 3: replacing it would lose an acknowledged update.

## What a model tester of this fix found

- **1680.** The second pass wrote over the tombstone of a skipped update, so a key that `GETDEL` had found missing came back, with exit code 0. That was meant for a skipped `EXPIRE 60`, but the tombstone does not say which it was. Such keys are now listed, and `--purged-keys=write` loads them. So is a key that was written with a lower sequence number than its row's.
- **1681.** A missing key counted as expired once any shard's clock or the tool's had passed its deadline. With one shard an hour ahead, the restore left out 20 of 20 live rows, and both comparisons passed, as they did in 0.3.0's code. Now all those clocks must have passed it. The cost: where one lags, a comparison reports the keys that expired within that lag.

**Tests.** `ShardRestoreTest`, `ClusterInitEndToEndTest.restoreReloadsOnlyTheErasedShard`.
