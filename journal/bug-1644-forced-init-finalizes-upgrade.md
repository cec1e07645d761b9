# Bug 1644: `cluster init --force` finalizes the upgrade of a cluster with one shard

**Found by** the model tester of the operator's tools. **Open.**

**How it showed.** A cluster of one shard ran 0.3.0 at feature level 1. Its shard was erased, and started empty as the runbook says. The level was then 2, and 0.2.0 refused to start. It showed in 2 of 2 runs, and not without the erasure.

**Cause.** The level is stored only in the data directories. With one shard, no voter is left to report it, so `ClusterInitializer.pollForcedCreation` raises the cluster to the highest level that all members support.

| Option, not built | Drawback |
| --- | --- |
| Start at level 1 | A cluster that had been finalized, which is the usual case, would refuse updates and the hashes of its backup until `finalize-upgrade` is run again. |
| Record the level beside the topology file | Only the host that ran `finalize-upgrade` has that record. Without it, the command still has to guess. |

No data is lost, since the shard is empty then. Going back needs another erasure, or a new cluster.

**Test.** `UpgradeFinalizerTest.knownIssueForcedInitOfTheOnlyShardFinalizesTheUpgrade`, an expected failure with mock nodes.
