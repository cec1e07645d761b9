# Bug 1601: damaged or old rows beside a current log revived purged keys

**Found by** the tester of the core, a model, at 94ced6fb. **Fixed.**

**How it showed.** A voter logged `SET k`, missed its `DEL`, and caught up by a snapshot. The tombstone was purged. Later, two bytes of one of its table files changed. It then served 20 of 20 deleted keys, and anti-entropy copied them to the other voters.
Restoring only `rows/` from a copy that preceded a purge did the same.

**Cause.** A member notices that its disk is behind a purge when a voter reports a purge that it does not know, and its `visibleThrough` is below that purge's clock. The log and the database each store the purge state.
After damage, the recovery lowered `visibleThrough` to what the rows prove, but kept the log's state. So no purge was news, and the donor's snapshot, which has no tombstones, was merged into rows that the old database or the replayed log still had.

| option | verdict |
| --- | --- |
| Skip entries below the purge bound in the replay | Covers only the damaged database, not old rows. |
| Discard the disk during the recovery | It would also discard the last copy of a shard, without any voter that could give the rows back. |
| **Forget the log's state if the rows are below its clock** | The existing rule then discards the disk, and only on a voter's word. The database's own state stays, so a rebuild that has applied the purge keeps its progress. |

The rule applies to any damage that lowers `visibleThrough`, so also to a damaged log record that held the delete.

**Wrong guess.** The first test of old rows kept the whole log. The recovery then replays the deletes, which is correct, so that case could not show the bug.

**Cost.** Such a node restarts its replica once more, and keeps the discarded rows in `outdated/` until it has caught up.

**Test.** `PurgeTest.stateOfTheLogIsForgottenWithRowsFromBeforeThePurge`, for both triggers. Both of the tester's scripts pass.
