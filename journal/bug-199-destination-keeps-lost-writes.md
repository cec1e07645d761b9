# Bug 199: a move's destination kept the writes that its source gave up

**Found by** the model tester of the fix of [bug 193](bug-193-lost-handoff.md).

**How it showed.** One destination voter had copied the slots. Two source voters were then replaced with `--force`, and another destination voter copied from the survivor, which lacked some writes. After the move, 500 of 500 sessions went backwards from the first voter to the second.

**Cause.** No copy knew of the source's `LossRecord`, so rows from before and after it were merged. The source also reuses its attempt numbers, so an old final copy counted for a new commit.

**Fix.** A copy's mark, each request for rows and the commit carry the source's loss sequence.

- A donor with another sequence replies with its own. The member then deletes its copy, and starts again.
- A copy from before the commit's sequence is incomplete. So a member that was away deletes it at the opening.
- A member that knows of an earlier commit keeps that commit's rows, or first asks each peer for them. Once `READABLE` is committed, it accepts no others.

**What can be deleted.** Only a serving voter that has not released the slots can cause a restart, and its shard has every row that the recovery did not give up. A release follows W votes for `READABLE`, and those voters fetch nothing.
The writes that the recovery gave up are deleted, as at a [read replica](bug-30-forced-recovery.md), also from a final copy whose commit its holder never heard of.

**Rejected.** Keeping every final copy: the voters still disagree, or no W copies ever match.

**Limit,** from reading. If a lost commit and a new one both reach the destination, or no peer with the old commit's rows answers, a copy from after the loss counts for the old commit. A voter that kept the old rows then differs until anti-entropy repairs the others. Requiring equal sequences could instead delete the only complete copies at the opening.
Scripts in which both commits arrive found [bug 371](bug-371-lost-commit-replaces-an-opening.md), but no such difference. The case without an answering peer was not scripted.

**Tests.** `SourceLossTest.destinationVotersAgree`, `MissedMoveTest.destinationVotersAgreeAfterTheirSourceLostAWrite`, two cases of `SlotCopiesTest`, and `reproductions/destination_keeps_lost_writes.py`.

**Cost** (reasoned). After such a recovery the whole copy is repeated; if the source is fenced, its moving keys fail for that long. Manifests and control rows have an optional trailing field. A first fetch takes one more round trip.
