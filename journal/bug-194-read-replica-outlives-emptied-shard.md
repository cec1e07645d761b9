# Bug 194: a read replica kept the rows of a shard that was started empty

**Found by** the model tester of operator procedures: 100 of 100 sessions read a value at the read replica, and then version 0 at the voter.

**Cause.** Empty voters look like a new shard, and so wrote no `LossRecord` ([bug 30](bug-30-forced-recovery.md)).

**Fix.** They always write one. At first they did so only with a read replica or an [active move](bug-193-lost-handoff.md), which missed a read replica that their [topology](bug-192-emptied-shard-claims-moved-slots.md) lacked. Its sequence must exceed those that an absent read replica knows, so it is the shard's time in seconds. A read replica that has never heard a voter is not rebuilt.

**Open.** A majority of the voters' wall clocks must be a few seconds past the shard's previous start. With clocks set back by 60 s, the read replica keeps its rows: `ExcludedSurvivorTest.expectedFailureReadReplicaOutlivesAShardThatIsEmptiedWithEarlierClocks`.
The voters adopt its higher record, since they cannot tell it from one that they have missed. Answering it with a further record could collide with that of a forced recovery, so that was not tried. A fix needs an identity for each start in the record, and so a new format.

**Tests.** `LostWritesTest.emptiedShardRebuildsAReadReplicaThatReturnsLater` and `shardThatIsEmptiedWithoutItsReadReplicaInTheTopologyRebuildsIt`.

**Cost** (reasoned). At a cluster's first start, a read replica that is already running opens its empty directory a second time, which takes about a second. Every shard's packets carry the 54 bytes of the purge state from the start, and not only from its first purge.
