# Bug 2320: a summed `DBSIZE` was too low after a reverted shrink

**Found by** a model that tested the clients, on real processes. It was a gap in the fix of [bug 394](bug-394-summed-dbsize-misses-added-shard.md).

**How it showed.** A shrink from two shards to one was killed during its move, and a client loaded the map of that time. After the operator had gone back to two shards, it summed 500 of 1,000 keys.

**Cause.** An initial shard that had slots counted as listed in every map. Shard 1 had been without any, but was never removed.

**Fix.** A shard counts keys only while it has a slot that has never moved, which proves that it always had one. Otherwise shard 0 counts for it.

**Test.** `ReshardTopologyTest.shardThatWasWithoutSlotsCountsNoKeys`, which failed without the fix. The tester's script now sums 1,000 keys.
