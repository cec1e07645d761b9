# Bug 1031: a move's destination returned a row before it took effect at the source

**Found by** a seed with a reading region, 10134 at the time. It was not shown on real processes.

**How it showed.** Both shards answer reads from `READABLE` to `RELEASED`. The destination returned the source's last write to a read without a token. A later read, at the source's copy 64 ms away, returned the version before it.

**Cause.** The destination withholds imported rows for one hold ([bug 240](bug-240-imported-row-is-not-held.md)), but for its own. The source's is longer if, for example, only the source has a live copy far away.
Among distant voters, the handoff's own round trips usually covered the difference. Nothing limits the bug to reading regions, so 0.2.0 probably has it too.

**Fix.** A source voter proposes the commit only once all rows of the moving slots are settled there. Its timeout for the attempt grows by one hold for that wait.
Sending the source's hold to the destination was not tried: it needs a new field, and would make reads wait instead of the sealed writes.

**Cost.** The pause of the slots' writes grows by at most one hold.

**Test.** `SlotMoveTest.destinationReturnsNoRowBeforeItTakesEffectAtTheSource`, which failed with `LINEARIZABILITY` without the fix.
