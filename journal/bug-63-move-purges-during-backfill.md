# Bug 63: a slot move ends a backfill

**Found by** the model tester of import and backup.

**How it showed.** The destination purged after the move, and refused the running backfill for good.

**Cause.** The time of the last backfill stayed with the source.

**Fix.** That of [bug 60](bug-60-cursor-expires-after-two-moves.md): the handoff defers the destination's purge exactly as a backfill at that moment would.

**Test.** `MissedMoveTest.destinationDefersItsPurgeAfterAHandoff`.

**Cost.** As for bug 60.
