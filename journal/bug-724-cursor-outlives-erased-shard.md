# Bug 724: a changes cursor outlived its erased shard

**Found by** a model tester. After `cluster init --force`, a reader was caught up, kept the erased keys, and missed an acknowledged delete.

**Cause.** The new log reached back to clock 0, so it covered any cursor. The first fix expired the cursors from before the loss record's clock, and so missed one that was ahead of the new shard's clock. [Bug 1641](bug-1641-cursor-outlives-lost-writes.md) had the same remainder.

**Fix.** Each range of a cursor carries a tag of the generation in which it was last read: a hash of 31 bits, and the loss sequence. Another tag expires it, whatever the clocks say. After a move, the destination compares the sequence with the source's at the handoff.

**A wrong plan** was a third cursor format. The Java client of 0.3.0 parses cursors to route them, and would refuse it. The tags therefore look like positions of a completed pass, which earlier nodes ignore and drop. That needs no feature level.

**What stays.** Only the clocks judge a cursor that a node of 0.3.0 answered last, or whose slots have moved twice since its last use. `LostWritesTest.knownIssueLeadingCursorOutlivesAnErasureAndTwoMoves` shows the latter.
The [slots' losses](bug-2046-import-misses-loss-in-removed-shard.md) do not help: a cursor does not name its shard, so a loss of the owner in between, however old, would expire it too.

**Tests.** `LostWritesTest.changesCursorExpiresAtAnErasure` fails without the tags if the erased shard's clock led, with and without a move. `testing/reproductions/cursor_outlives_erased_shard.py` has the first case.

**Cost.** About 13 more characters per slot range, and at least 53 per cursor.
