# Bug 351: one wiped voter blocked an added shard

**Found by** the model tester of recorded histories. A voter of an added shard lost its data directory before that shard first served. All three voters stayed `LOADING`, and the reshard did not end. No data was lost.

**Cause.** A voter with a start record and no data waits for a peer with data ([bug 112](bug-112-replaced-voters-form-a-cluster.md)). The new peers get none until it takes part.

**Fix.** It also stops waiting once half of shard 0 confirms that its shard has no slots, and is the destination of no active or proposed move. Such a shard has no data to lose. Its own file is no proof, since slots may have arrived since.

**Limit.** A shard of a new cluster has slots from the start, and cannot be told from an erased one. There the operator still deletes the start records, as `PING` says.

**Tests.** `reproductions/wiped_voter_blocks_added_shard.py`, and `MissedMoveTest.erasedVotersFormAShardOnlyWhileItHasNoSlots`.

**Cost.** None expected.

**Later.** [Generations](shard-generations.md) replaced part of this fix. The start records and this exception are gone: the reshard creates the shard.
