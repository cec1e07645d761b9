# Bug 110: a restart of the voters ends a backfill

**Found by** the model tester of the operator's tools.

**How it showed.** After a restart of all voters, the shard purged at once and refused the running backfill for good.

**Cause.** Only the coordinator knew the time of the last backfill, and only in memory.

**Fix.** Every member notes the backfills that it installs. Before a shard's first purge, the proposer must have served for one retention; `purge_waiting_for` says `restart`.

**Rejected.** Storing the time would change the log's format. Applying the delay to every voter would postpone the purge after any restart.

**Test.** `PurgeFaultTest.restartOfAllVotersDoesNotEndABackfill`.

**Cost.** Reasoned: each restart of the first region's voter delays a shard's first purge by one retention. Later purges are unaffected.
