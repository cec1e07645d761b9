# Bug 8: a removed shard serves from empty directories

**Found by** the model tester of operator procedures.

**How it showed.** After a shrink, the removed shard's nodes started on empty data directories with their original topology file. `QUORUM` said missing, and an acknowledged write never reached the cluster.

**Cause.** Only `members.json` in the data directory recorded the removal. Three empty voters look like a new cluster, and served before any topology exchange had succeeded.

**Fix.** A node outside shard 0 opens a new data directory only after it has exchanged topologies with a serving majority of shard 0 or of its own shard (`TopologySync`). A majority of shard 0 stores every reshard step. The `identity` file is written afterwards, so it records the confirmation.

**Rejected.** One failed or successful exchange proves nothing. One own peer with data is not enough either: it may have been down through the removal.
Asking only shard 0 was the first design, but a wiped node of a healthy shard would then wait for an unrelated outage.

**Test.** `MissedMoveTest.removedShardDoesNotServeFromEmptyDirectories`. `wipedNodeJoinsItsServingPeersWithoutShardZero` guards availability.

**Cost.** Reasoned, not measured: at a cluster's first start, the other shards begin to recover only once shard 0 serves. A wiped voter whose shard has no serving majority also needs shard 0.
