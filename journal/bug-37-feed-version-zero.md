# Bug 37: the changes feed reports version 0 after a move

**Found by** the model tester of slot moves and changes.

**How it showed.** `CHANGES` gave version 0 for a purged key, on a connection that had read a higher version.

**Cause.** The new owner applied its own purge bound to a missing row, but not the bound that the slot inherited.

**Fix.** `MovedChanges` gives every row without a value the higher of both bounds, as a read does, from the log and from the scan.

**Test.** `MissedMoveTest.changesReportThePurgeBoundOfTheFormerOwner` fails without the inherited bound. It builds the cursor of a late catch-up from two real ones, so it depends on no timing.

**Cost.** None expected; not measured.
