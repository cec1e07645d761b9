# Bug 153: with two regions, a wiped voter waited for both voters of shard 0

**Found by** a model tester's reading of the fix of [bug 8](bug-08-removed-shard-serves.md), and reproduced in one process. The voter's shard took no write while one voter of shard 0 was down.

**Cause.** The confirmation of the topology asked for a majority of shard 0.

**Fix.** Half suffices, since it intersects the majority that stored each step.

**Test.** `MissedMoveTest.wipedNodeOfTwoRegionsNeedsOneVoterOfShardZero`.

**Cost.** None.
