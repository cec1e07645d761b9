# Bug 1644: `cluster init --force` finalized the upgrade of a cluster with one shard

**Found by** the model tester of the operator's tools. **Fixed.**

**How it showed.** A cluster of one shard ran 0.3.0 at feature level 1. Its shard was erased, and started empty as the runbook says. The level was then 2, and 0.2.0 refused to start. It showed in 2 of 2 runs, and not without the erasure.

**Cause.** The level was stored only in the data directories. With one shard, no voter is left to report it, so `ClusterInitializer.pollForcedCreation` raised the cluster to the highest level that all members support.

| Option | Verdict |
| --- | --- |
| Start at level 1 | A cluster that had been finalized would refuse updates, and the hashes of its backup. |
| Require an option that names the level | Breaks the runbook's command during an outage. |
| **Start at the previous release's level, or at a recorded one** | Chosen. |

**Fix.** `cluster init` and `finalize-upgrade` write the level to `feature-level` beside the topology file (`LevelRecord`). A forced init takes the highest of that, a surviving read replica's level, and the level of the release before the nodes' own. If that is below their release's level, it tells the operator to run `finalize-upgrade`.

**Cost.** From a host without the record, a finalized cluster starts one level lower until that command is run again. At level 2, updates, hashes and expiry work, and so does [`restore --shard`](bug-1682-backfill-confirms-a-lost-row.md#fix).

**Test.** `UpgradeFinalizerTest.forcedInitOfTheOnlyShardFinalizesNoUpgrade` replaces the expected failure. The tester's script, with 0.3.0 as the previous release, showed level 3 and a refused start before the fix, and level 2 and a serving node after it.
