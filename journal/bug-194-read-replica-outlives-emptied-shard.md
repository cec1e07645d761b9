# Bug 194: a read replica kept the rows of a shard that was started empty

**Found by** the model tester of operator procedures: 100 of 100 sessions read a value at the read replica, and then version 0 at the voter.

**Cause.** Empty voters look like a new shard, and so wrote no `LossRecord` ([bug 30](bug-30-forced-recovery.md)).

**Fix.** They always write one. At first they did so only with a read replica or an [active move](bug-193-lost-handoff.md), which missed a read replica that their [topology](bug-192-emptied-shard-claims-moved-slots.md) lacked. Its sequence is the shard's time in seconds, which usually exceeds those that an absent read replica knows. A read replica that has never heard a voter is not rebuilt.

**Remainder.** With wall clocks set back by 60 s, the sequence was lower. The voters adopted the read replica's record, since they could not tell it from one that they had missed, and it kept its rows.

**Second fix.** The record's clocks identify it, whatever its sequence.

- A voter takes no record from a read replica, and drops the packets of one that knows more.
- If W-1 voting peers have since answered without that record, the voter raises `readReplicaEpoch` in the purge state. An isolated voter cannot, so a partition does not rebuild a read replica repeatedly.
- A read replica ignores voters with a lower epoch, and takes the record of one with a higher epoch. Any change of its record rebuilds it.
- It then drops its purge state too. A bound from clocks that led by 600 s had kept it from serving.

**Rejected.** Answering with a further record, whose sequence could collide with that of a forced recovery, and which would restart the copy of a move.

**Tests.** `LostWritesTest.emptiedShardRebuildsAReadReplicaThatReturnsLater` and `shardThatIsEmptiedWithoutItsReadReplicaInTheTopologyRebuildsIt`.
In `ExcludedSurvivorTest`: `readReplicaIsRebuiltAfterASecondLossWithEarlierClocks`, `rebuiltReadReplicaDropsAPurgeBoundFromLeadingClocks`, and two tests that count the rebuilds in a partition.

**Cost** (reasoned). At a cluster's first start, a read replica that is already running opens its empty directory a second time, which takes about a second. Every shard's packets carry the 54 bytes of the purge state from the start, and not only from its first purge.
A raised epoch adds 4 bytes, and the largest row in a quorum reply is always 4 bytes smaller. A voter that has missed a record ignores the read replicas that know it, until a peer sends it.

**Later.** [Generations](shard-generations.md) replaced part of this fix. The epoch is gone: a read replica now follows the generation that W voters report.
