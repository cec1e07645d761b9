# Bug 193: a forced replacement during a handoff left two owners, or none

**Found by** the model tester of operator procedures.

**How it showed.** One voter was down during a shrink. Its peers were lost in the handoff, and replaced with `--force`.

- At the source, the move began again and writes were acknowledged, while the destination answered from its `READABLE` copy: 100 of 100 `QUORUM` reads were stale.
- At the destination, the move waited without end for rows that the source had deleted.

**Cause.** [Bug 29](bug-29-forced-replacement-missed-move.md) repairs only the moves that the topology records as complete.

**Fix at the source.** A member that learns of a `LossRecord` during an outgoing move serves none of its slots (`SourceFence`). If all voters of the destination report that they have no final rows, no commit can have been lost, and it serves again. Otherwise the move ends without another write. If the destination is already readable, the source releases at once, with an attempt number above all others, so that no concurrent retry can undo that.

**Fix at the destination.** The rows are gone. `cluster status` names the nodes that lack them, and `FORCERECOVERY` gives them up as in [bug 151](bug-151-moved-rows-that-no-voter-has.md), once the source has released. Such a node accepts the command while it serves.

**Rejected.**

- Reports from N-W+1 voters. They prove that nothing was committed, but the source reuses its attempt numbers, so the missing voter's old copy could count as complete without the new writes.
- New attempt numbers after a loss. A step is true once it is written, so a delayed jump could reopen a committed attempt.

A write that the survivor had stamped while it was cut off was still acknowledged after the recovery, and then lost with the release; the simulation showed it. A new record now ends the pending writes of unwritable slots with `UNKNOWN`.

A handoff in which both shards lose W voters ended with equal rows in 54 scripted simulations, over nine moments and six kinds of loss. `SourceLossTest.moveEndsAfterBothShardsLoseAWriteQuorum` keeps four such cases. In none of them was every copy lost.

**Tests.** `MissedMoveTest.sourceThatLostItsHandoffDoesNotServeTheSlots` and `forcedRecoveryEndsAMoveWhoseDestinationLostTheReleasedRows`; `SourceLossTest.writeFromBeforeTheLossIsNotAcknowledgedAfterTheRelease`.

**Cost** (reasoned). One byte in a move's status. With a destination voter down, the moving keys fail from such a recovery until the move ends. A read replica of the source forwards them until then. A [record from before the move](bug-198-old-loss-record-fences-move.md) has no such cost.
