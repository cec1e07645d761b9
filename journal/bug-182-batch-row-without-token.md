# Bug 182: a read without a token missed a row of a pending batch

**Found by** the simulation's check of [bug 35's fix](bug-35-reads-without-token.md), in seed 19. It was not shown on real processes.

**How it showed.** Two voters applied no streams. One returned a new row, and the coordinator then returned the old one by watermark.

**Cause.** A quorum read can commit one row of a batch with votes of its own. The coordinator knows only the batch, and ignores them. So the voters' watermarks did not show that the row was committed nowhere. `SessionBound` already allowed for that.

**Fix.** A read without a token waits for a pending batch with a row of its key, whatever the watermarks say.

**Test.** `ScriptedFaultTest.rowOfAPendingBatchMovesNoReadWithoutATokenBackwards`

**Cost.** By reasoning: during a bulk load, such a read goes through the replica thread whenever a pending batch has a row in its slot.

A model tester measured the cost in availability. With two regions and one stalled disk, a batch cannot commit, so `SCAN` and `GET` of its keys get `DEADLINE` until the disk returns. Reads with a token go on.
