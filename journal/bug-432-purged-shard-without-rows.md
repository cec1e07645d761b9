# Bug 432: `FORCERECOVERY` started no purged shard without rows

**Found by** the model tester of the operator's tools.

**How it showed.** A voter was being rebuilt when both others were lost and replaced. `FORCERECOVERY` returned `OK`, but nothing served within 30 s. Without an earlier purge, the shard starts empty.

**Cause.** That voter has the purge state but no rows. `PurgeState.acceptsRowsOf` then refuses its empty donors.

**Fix.** `FORCERECOVERY` is refused unless a reachable voter has the shard's data. The operator restores `*.damaged`, or runs [`cluster init --force`](shard-generations.md), whose new identity replaces the partial copy and its purge state.

**Tests.** `testing/reproductions/purged_shard_without_rows_stays_down.py`, which fails at e6180f52, and `GenerationTest.voterThatNeverCaughtUpFormsNoShard`.
