# Bug 199: a move's destination keeps the writes that its source gave up (open)

**Found by** the model tester of the fix of [bug 193](bug-193-lost-handoff.md).

**How it showed.** One destination voter had copied the slots. Two source voters were then replaced with `--force`, and another destination voter copied from the survivor, which lacked some writes. After the move, 500 of 500 sessions went backwards from the first voter to the second.

**Cause,** from reading. `SourceCopy` never learns of the source's `LossRecord`, and a second snapshot is imported on top of the first.

**No fix has been tried.** A member must delete its unfinished copy whenever it starts again, and when its donor's loss sequence changes. That sequence must travel with the rows, since read replicas get no status from the source. A copy that has final rows may be the last one, and must stay.

**Test.** `MissedMoveTest.destinationVotersDisagreeAfterTheirSourceLostAWrite` expects the failure.
