# Bug 722: W old disks lose writes, and keep their generation (fixed in part)

**Found by** a model tester, who put back two old data directories, and started the third voter empty. It exceeds the assumption on disks.

**Effect.** `GENERATION` was unchanged, so neither an import nor a read replica noticed the loss.

**Cause.** An old disk looks like one that lost power. Only a voter with an empty or damaged disk recorded a loss, and only while W voters were recovering. Here the old disks voted first.

**Fix.** Members send a `DiskReport` to each recovering voter. While W voters recover on unproven disks, each of them records a loss if it has any of this evidence:

| Evidence | Case |
|---|---|
| One of them has an empty or damaged disk. | The tester's |
| One's log ends before the highest clock in its completeness marker. | Directories put back without a reboot |
| A read replica's `visibleThrough` is above what W of the disks can have promised. It follows N-W+1 voters, so a power loss leaves at most W-1 behind it. | All voters restored from disk snapshots |

**Rejected, by reasoning:** a new generation after every recovery of W unproven disks. That needs no evidence and misses nothing. But each power loss of two regions, and each reboot of a one-machine cluster,
would rebuild the read replicas, and an interrupted import could go on only with `--restart`, which overwrites live writes. That would harm runs within the assumption for the sake of one outside it.

**Late witnesses.** If all N voters recover, W of them on unproven disks ([2347](bug-2347-late-read-replica-keeps-lost-writes.md)), each of those also remembers the clocks between the end of those disks and that recovery (`UnprovenOutage`). After a power loss, no read replica can have stopped in between. One that returns with such a clock proves the loss, and the voter records it then.
A read replica reports its clock as of the time at which it last followed that voter, since a fetch from another one would hide the evidence.

**Bug 2240.** The first version did so for W voters. A model that tested recoveries rebooted two on intact disks, and paused the third. Its last watermark lay inside the outage and became a read replica's clock, so the shard began a generation without a loss. `GenerationTest.rebootsBesideAPausedVoterKeepTheGeneration` covers that.

**What remains.** All disks are old, all machines have rebooted, and no read replica returns before the voters restart again. The voters then have exactly the files and packets of a power loss at the time of the copies, so without a witness no fix exists.
Storing the outage would need a new format of the purge state, and was not tried. Neither was an import as the witness. A shard with one voter has no such evidence, since its recovery ends before its clock has stepped.
A voter that restarts during the recovery has logged later clocks, and no longer counts as behind.

**Tests.** In `GenerationTest`: `twoOldDisksBesideAnEmptyOneBeginAGeneration`, `oldDisksBehindAReadReplicaBeginAGeneration`, `lateReadReplicaThatIsAheadOfOldDisksBeginsAGeneration`, the two `powerLossKeepsTheGeneration` tests, and the expected failure `knownIssueOldDisksThatRestartBeforeAWitnessKeepTheirGeneration`.
`RecoveryTest.oldCopyIsIncompleteAndItsClockMovesOn` covers the marker.

**Cost.** 18 bytes per heartbeat to a recovering voter, and from a read replica to a voter that it does not follow yet. A reboot during another voter's rebuild now always begins a generation; before, that depended on which of them finished first.
