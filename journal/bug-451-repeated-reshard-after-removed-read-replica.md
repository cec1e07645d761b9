# Bug 451: a repeated reshard was refused after `remove-read-replica`

**Found by** the model tester of the operator's tools, as a remainder of bug 404.

**How it showed.** A growth waited for an added read replica whose host was dead. After `remove-read-replica`, the same command exited with 2, and advised removing the shard.

**Cause.** `DeployedShardHosts.requireKnownHosts` ignored the topology's entries of removed read replicas.

**Fix.** It includes those of the shards that were added last.

**Test.** The cluster module's `NodeReplacementTest.repeatedGrowthMayNameAHostWhoseReadReplicaWasRemoved`.

**Cost.** None.
