# Bug 431: an emptied shard adopted a read replica's old purge bound

**Found by** the model tester of [bug 194](bug-194-read-replica-outlives-emptied-shard.md)'s fix.

**How it showed.** A shard that had purged was started empty and backfilled, with one voter down. Then a paused read replica returned. Further backfills were refused, and that voter reported 100 of 100 acknowledged rows missing until repair restored them.

**Cause.** Voters merged the purge state of the read replica's packets from before its discard. A catch-up skips the rows below that bound.

**Fix.** They ignore the purge state of a read replica that lacks their loss record.

**Test.** `ExcludedSurvivorTest.emptiedShardAdoptsNoPurgeBoundFromAReadReplica`. Three earlier versions passed without the fix. The read replica must hear the voters before they hear it, as after a pause; otherwise it discards its disk before any of its packets counts.

**Cost** (reasoned). One comparison per packet of a read replica.
