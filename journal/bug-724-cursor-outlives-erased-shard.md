# Bug 724: a changes cursor outlived its erased shard

**Found by** a model tester. After `cluster init --force`, a reader was caught up, kept the erased keys, and missed an acknowledged delete.

**Cause.** The new log reached back to clock 0, so it covered any cursor.

**Fix.** A cursor from before the erasure's loss record has expired.

**Limit,** shown by an expected failure in `GenerationTest`. Cursors carry no generation, so this compares clocks: it misses a cursor if the new shard's clock is behind it. A later forced recovery replaces that record, but [expires the cursor too](bug-1641-cursor-outlives-lost-writes.md).

**Test.** `testing/reproductions/cursor_outlives_erased_shard.py`.
