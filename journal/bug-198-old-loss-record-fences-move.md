# Bug 198: an old loss record fenced a later move

**Found by** the model tester of the fix of [bug 193](bug-193-lost-handoff.md), of which it was a regression. After an earlier `FORCERECOVERY`, the source's voters restarted in turn during a move whose destination lacked a voter. All moving keys then failed.

**Cause.** A starting replica could not tell whether the record on its disk was older than the move. That had been accepted as one node's cost, but the fences add up.

**Fix.** An unfenced voter that begins a move writes the loss sequence into the control row, in the field that later holds the handoff clock. A member with that same sequence needs no fence.

**Limit,** from reading. Only the first attempt has the sequence. A voter that restarts before the first control row, or after an aborted handoff, is still fenced.

**Test.** `MissedMoveTest.lossBeforeAMoveDoesNotFenceARestartedSourceVoter`.

**Cost.** None expected; the format is unchanged.
