# Bug 344: a destination whose clock leads purges past recent cursors (open)

**Found by** a model's reading of the code, and confirmed in a scripted simulation.

**How it showed.** The destination's clocks led by 60 s, at a retention of 10 s. Within 2 s of the move, its purge bound was above a source clock that was under 6 s old. The simulation has no changes feed; `MovedChanges` and `ChangeReader` report a cursor below the bound as expired.

**Cause.** The handoff clock and cursors are in the source's time, and the purge candidate is in the destination's.

**Not fixed.** No change was attempted. Deferring the purge in the destination's time would not help a shard that has purged before. Cursors would need a separate bound for each period of ownership.

**Test.** `MoveKnownIssuesTest.expectedFailureLeadingDestinationPurgesPastARecentCursor`.
