# Bug 28: a shard scan misses moved keys after a restart

**Found by** the model tester of slot moves and changes.

**How it showed.** After a move and a restart of the source node, its `@shard` scan had 500 of 1,000 keys.

**Cause.** The time at which each slot left was only in memory.

**Fix.** The scan takes the handoff clock from the control rows, which survive restarts, wipes and replacements. A node that is not serving covers every slot that has ever moved, since a repeated key is allowed and a missing one is not.

**Test.** `MissedMoveTest.shardScanCoversFormerSlotsAfterARestart`. Its first version used `CSCAN`, which `@shard` does not limit.

**Cost.** Reasoned: in a resharded cluster, a shard scan at a node that is catching up returns other shards' keys too.
