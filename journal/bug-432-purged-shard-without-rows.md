# Bug 432: `FORCERECOVERY` starts no purged shard without rows (open)

**Found by** the model tester of the operator's tools.

**How it showed.** A voter was being rebuilt when both others were lost and replaced. `FORCERECOVERY` returned `OK`, but nothing served within 30 s. Without an earlier purge, the shard starts empty.

**Cause.** That voter has the purge state but no rows. `PurgeState.acceptsRowsOf` then refuses its empty donors.

**No fix was tried.** Nothing is destroyed, and restoring `*.damaged` recovered every row. The runbook says so.

**Test.** `reproductions/purged_shard_without_rows_stays_down.py` is the expected failure. Two scripted simulations, which erased the first voter instead of excluding it, started the shard.
