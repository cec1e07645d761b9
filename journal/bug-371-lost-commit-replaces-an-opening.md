# Bug 371: a commit that the source had lost replaced the opening of a move

**Found by** a model's script of the remainder of [bug 199](bug-199-destination-keeps-lost-writes.md), in the simulation.

**How it showed.** One destination voter logged `READABLE` for attempt 2, and went down. The source was recovered by force from a voter that had missed the move, and completed it as attempt 1. When the destination voter returned, all three stopped reading the moved slots, although their disks had the rows.

**Cause.** Control rows were ordered by attempt before phase, and a source reuses its attempt numbers after a loss. So the old `READABLE` replaced `OPEN`. The shard then took the move for one that it had missed, and no copy counted as complete.

**Fix.** A destination's steps are ordered by phase, then by the source's loss sequence, and only then by attempt. Without a loss they all have one attempt, so stored rows keep their order.

**Test.** `SourceLossTest.lostCommitThatArrivesLateLeavesEqualVoters`.

**Cost.** None expected.
