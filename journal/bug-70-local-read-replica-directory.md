# Bug 70: a removed shard leaves a read replica's data behind

**Found by** the model tester of operator procedures.

**How it showed.** In a local cluster, adding a read replica failed after its removal, a shrink and a growth, and so did `cluster start`.

**Cause.** Removing a shard deleted only the directories of its current nodes. The next node with that id refused the old directory.

**Fix.** The directories of the shard's removed read replicas are deleted too.

**Test.** `ReshardEndToEndTest.removalOfAShardDeletesTheDataOfItsFormerReadReplica`.

**Cost.** None.
