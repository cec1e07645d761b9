# Bug 351: one wiped voter blocks an added shard (open)

**Found by** the model tester of recorded histories. A voter of an added shard lost its data directory before that shard first served. All three voters stayed `LOADING`, and the reshard did not end. No data was lost.

**Cause**, from reading `TopologySync.confirmTopology`. A voter with a start record and no data waits for a peer with data (bug 112). The new peers get none until it takes part.

**No fix was attempted**, for lack of time. One could skip the wait for a shard that has no slots and is no move's destination. The voter's `PING` names a manual remedy: delete the start records, and restart.

**Test.** `reproductions/wiped_voter_blocks_added_shard.py`, an expected failure.
