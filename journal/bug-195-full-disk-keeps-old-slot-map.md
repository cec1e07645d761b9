# Bug 195: a node with a full disk kept an old slot map

**Found by** the model tester of operator procedures.

**How it showed.** After a shrink, that node's `@shard` scan ended with 500 of 1,000 keys, and it forwarded the moved keys to the removed shard.

**Cause.** A topology took effect only once it was stored.

**Fix.** If storing fails, the node still adopts the slot map and the other shards' nodes. Forgetting those at a restart is no worse than having missed them. Two things still wait for the disk: a change of its own shard's members, since it must never return to a replaced peer, and the reply to `MERGETOPOLOGY`, which is a vote on a reshard step. It tries the disk again every second.

**Test.** `UnstoredTopologyTest`.

**Cost.** None expected.
