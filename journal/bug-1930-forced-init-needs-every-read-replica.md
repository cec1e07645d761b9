# Bug 1930: a forced start ignores the recorded feature level while a read replica is down

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** All disks of a cluster's only shard are erased, and one read replica is down during `cluster init --force`. The file `feature-level` says 3, but the shard serves at level 1. `HSET` fails, and `finalize-upgrade` refuses until that read replica runs. Nothing is lost.

**Cause.** `UpgradeFinalizer.raiseEmptyCluster` takes the lowest level that any member supports, and a silent member counts as 0. By reading, it did so before [the fix of bug 1644](bug-1644-forced-init-finalizes-upgrade.md) too.

**Fix.** The cluster has already reached the recorded level, so `restoreLevel` sends it to the members that reply. Without a record, a silent member still keeps the level at 1.

**Test.** `UpgradeFinalizerTest.recordedLevelIsRestoredBesideASilentReadReplica`.
