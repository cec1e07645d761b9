# Bug 112: replaced voters form a second cluster

**Found by** the model tester of the operator's tools.

**How it showed.** All three voters were replaced in turn. The old data directories were deleted, and the old services started again. They served an empty shard under the same cluster id, and acknowledged writes.

**Cause.** That of [bug 8](bug-08-removed-shard-serves.md), but in shard 0, and no node that they know is left to tell them.

**Fix.** A node records its start in `.NAME.started`, beside its data directory `NAME`. The first name had no leading dot, and matched a script's pattern `data*`. With that file and a new directory, it waits for a voter that has opened its own. So a shard that has lost every directory no longer starts empty by itself.

**What remains has no fix.** If that file is erased too, or could not be written, the old hosts have exactly the files and reachable peers of their first start, at which they must serve.
Only a separate command that creates a cluster would tell the two apart, and the documented deployment has none.

**Test.** `MissedMoveTest.votersThatHaveRunBeforeDoNotFormAnEmptyShard`. `reproductions/erased_voters_form_second_cluster.py` shows the remainder.

**Cost.** To reset a shard on purpose, that file must be deleted too.
