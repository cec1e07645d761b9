# Bug 1381: the changes feed missed the last writes before a slot move

**Found by** seed 50016018 at a67fc474, as `CHANGES`: 1 of about 17,000 seeds.

**How it showed.** A voter of the source was paused during a move. Afterwards a reader with a cursor from before the move was told that it had caught up, but three changed keys were missing. The rows themselves had moved.

**Cause.** A former owner answers for its log only if it recorded that the moved rows were final and logged ([bug 23](bug-23-feed-gap-after-move.md)). It finds them final, waits for its next batch to be flushed, and then records that.
The voter worked through its backlog in between, and installed the release. Rows of released slots are left out of a batch, so the flush did not have them, but the record was made.

**Wrong guess.** The seed moves the slots back right then, so the second move seemed to be the cause. Printing each record showed one that was made in the phase `RELEASED`. One move and a slow disk are enough.

**Fix.** No record is made once the release is committed locally. The new owner then asks another voter, or returns all rows of the range. A copy is not affected, since no voter donates rows after the release.

**Test.** `MovedChangesTest`: a flush of one source voter takes 2 s during a move. The pass was empty before the fix.
