# Bug 265: a shard served empty after an excluded voter had lost its donors

**Found by** the model tester of slot moves, as a variant of [bug 260](bug-260-survivor-discards-last-copy.md).

**How it showed.** A voter was frozen during a `FORCERECOVERY`, and resumed after both peers had died. It read the record from a queued packet, and discarded its disk. After forced replacements, 1,000 of 1,000 reads said missing.

**Cause.** A packet does not prove that its sender is alive, and a donor can also die during the rebuild. The emptied voter then counted toward an empty start.

**Fix.**

- A voting replica only restarts if no quorum has echoed its packets of the last 500 ms. Packets must then name its new incarnation, which proves a live donor.
- Empty voters that know of a forced recovery that kept rows do not start the shard. The operator restores `*.damaged`, or sends `FORCERECOVERY`. A voter takes [no record from a read replica](bug-194-read-replica-outlives-emptied-shard.md), so a shard can still be emptied on purpose.

**Failed attempt.** Restarting only if the sender had been silent passed in the simulation. On real processes, older queued packets made the sender reachable first.

**Rejected.** Restoring `*.damaged` automatically at each restart would undo the progress of a long rebuild.

**Tests.** `ExcludedSurvivorTest`: `pausedSurvivorKeepsItsDiskIfTheSenderOfAQueuedRecordIsGone` and `shardWaitsForTheOperatorIfAllDonorsAreLostDuringARebuild`.

**Cost** (reasoned). A voter that was paused or cut off reopens its storage once more before its rebuild.

**Later.** [Generations](shard-generations.md) replaced part of this fix. Voters without data now never start a shard, and `cluster init --force` replaces `FORCERECOVERY` here.
