# Bug 345: two partial copies of a move lose rows that only one holds (open)

**Found by** a model's reading of the fix of [bug 208](bug-208-refused-peer-copy.md), and confirmed in a scripted simulation with constructed copies. No sequence of faults has produced them.

**How it showed.** After the release, two destination voters each had one slot complete, under different loss sequences, and the third had an empty disk. The row of one slot was then deleted from its only disk. With a complete copy at the third voter, every voter got both rows.

**Cause.** `CopyFetcher.tryAdoptLossSequence` deletes the whole local copy if the peer has any missing slot complete. The source releases the slots only after W copies were complete, so the loss needs all of those to fail first, which exceeds the W-1 of the durability promise.

**Not fixed.** No change was attempted. If neither voter adopted the other's sequence, `FORCERECOVERY` would either wait forever or leave them with different rows. A fix needs a loss sequence per slot in `SourceCopy` and in the handoff.

**Test.** `MoveKnownIssuesTest.expectedFailurePartialCopiesLoseRowsWithoutACompleteOne`.
