# Bug 249: `CHANGES` gave a deleted key a lower version than `CGET` had

**Found by** the model tester of the operator's tools.

**How it showed.** A voter logged an old delete in its catch-up, and the shard purged at once. On one connection, `CGET` then gave the purge bound, and `CHANGES` the delete's version.

**Cause.** The log's page used the bound that the storage had applied, which lags the committed one.

**Fix.** The page applies the bound that was committed before its rows were read. It has no cost.

**Test.** `MissedMoveTest.changesReportThePurgeBoundOfTheFormerOwner` checks that order too.
