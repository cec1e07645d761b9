# Bug 281: a wipe during a power loss renewed a node's error budget

**Found by** a model, by reading. Shown in the simulation.

**How it showed.** All voters rebooted, one with an empty disk. That node at once estimated 12,206 reads, although its share may have been spent.

**Cause.** It took peers with unproven disks for a new shard.

**Fix.** A stream's identity says whether the sender's disk is empty, and a first boot needs W empty disks.

**Test.** `ErrorBudgetRestartTest.wipeDuringAPowerLossOfTheShardIsNoFirstBoot`.

**Cost.** One flag in the peer protocol. Such a node estimates nothing for 200,000 answers, as after any restart.
