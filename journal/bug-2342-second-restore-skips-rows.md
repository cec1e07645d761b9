# Bug 2342: a second restore kept the rows of the first

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** An erased shard was restored, purged, and was then restored from a newer backup. All 1,000 keys kept the older value as "a client's change", with exit code 0.

**Cause.** After a purge, the shard refuses backfills, so only the conditional writes load rows. They took the earlier restore's row for a client's write.

**Fix.** They replace a key whose last write is a backfill.

**Test.** `ShardRestoreTest.replacesTheRowsOfAnEarlierRestoreAfterAPurge` fails without it.

**Cost.** Those rows load at the rate of conditional writes.

## What stays

A row that a conditional write has loaded is an ordinary write, so a later restore cannot tell it from a client's. Loading it as a backfill is no option, since a purged tombstone could not make it lose. `knownIssueRowThatWasRestoredAfterAPurgeCountsAsAClientsWrite` shows it.
