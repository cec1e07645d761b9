# Bug 199: a move's destination kept the writes that its source gave up

**Found by** the model tester of the fix of [bug 193](bug-193-lost-handoff.md).

**How it showed.** One destination voter had copied the slots. Two source voters were then replaced with `--force`, and another destination voter copied from the survivor, which lacked some writes. After the move, 500 of 500 sessions went backwards from the first voter to the second.

**Cause.** No copy knew of the source's `LossRecord`, so rows from before and after it were merged. The source also reuses its attempt numbers, so an old final copy counted for a new commit.

**First fix.** A copy's mark, each request for rows and the commit carry the source's loss sequence.

- A donor with another sequence replies with its own. The member then deletes its copy, and starts again.
- A copy from before the commit's sequence is incomplete. So a member that was away deletes it at the opening.
- A member that knows of an earlier commit keeps that commit's rows, or first asks each peer for them. Once `READABLE` is committed, it accepts no others.

**What can be deleted.** Only a serving voter that has not released the slots can cause a restart, and its shard has every row that the recovery did not give up. A release follows W votes for `READABLE`, and those voters fetch nothing.
The writes that the recovery gave up are deleted, as at a [read replica](bug-30-forced-recovery.md), also from a final copy whose commit its holder never heard of.

**Rejected.** Keeping every final copy: the voters still disagree, or no W copies ever match.

**The remainder.** A copy from after the loss still counted for a commit from before it. A script showed it: voter a logs the lost commit and goes down, b and c copy again from the recovered source, and a returns before the new commit. The old one then opened, with a's rows at a and the new ones at b.

**Second fix.** A copy counts only for a commit of its own loss sequence. That had been rejected, since the opening could delete the only complete copies. Three rules now let only a commit with W matching copies open:

- A voter with final rows of a later sequence keeps them, and withholds its vote. It gives them up once the earlier step is committed, or once so many peers hold that step's rows that no later commit is possible. So at most one of the two commits becomes readable.
- A source that has kept its commit repeats it under its new sequence once W voters have such copies.
- A destination replaces an uncommitted `READABLE` by that of the later commit.

This removed the adoption of a peer's sequence ([208](bug-208-refused-peer-copy.md)) and copies with mixed sequences ([345](bug-345-partial-copies-lose-rows.md)).

**Wrong turns.** The first version stalled: each voter's `ControlWriter` waited for its write of the earlier step, which could no longer commit. The script also found [bug 581](bug-581-restarted-source-loses-its-fence.md).

**Tests.** `SourceLossTest` (`destinationVotersAgree`, `newerCopiesDoNotCountForALostCommit`, `destinationVotersAgreeAfterRandomCrashes`), `MissedMoveTest.destinationVotersAgreeAfterTheirSourceLostAWrite`, two cases of `SlotCopiesTest`, and `reproductions/destination_keeps_lost_writes.py`.

**Cost** (reasoned). After such a recovery the whole copy is repeated; if the source is fenced, its moving keys fail for that long. Manifests and control rows have an optional trailing field. While one voter has each copy and the third is down, the move waits for it. A first fetch takes one more round trip.
