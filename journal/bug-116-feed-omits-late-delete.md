# Bug 116: the changes feed omits a late delete after a shrink

**Found by** the model tester of the core. It had been a lead.

**How it showed.** A delete got `UNKNOWN`, and committed after a reader had taken its cursor. Its shard was then removed. Caught-up passes never had the delete.

**Cause.** The destination had already purged past the delete's version, so it removed the moved tombstone at once. The cursor was above that bound, and did not expire.

**Fix.** A destination removes no tombstone until its bound has passed the handoff. Every cursor from before the move has expired by then. A shard that has purged before starts a round for that purpose.

**Failed attempt.** The source passed on the last time at which it had installed an entry up to the destination's bound (7550588e). That time is never before the voter's start.
The model tester of these fixes showed that it brought bug 60 back, and that one restart expired a cursor at 16 of 3,600 s. Bug 60's script had not been rerun.

**Test.** `MissedMoveTest.lateDeleteBelowThePurgeBoundOfTheDestinationIsNoSilentGap`. It gives the source a late delete as a catch-up does, and fails if the destination removes the tombstone at once. Its first form needed a write that a stopping quorum left unknown, and skipped itself once such writes were refused. `cursorSurvivesARestartAndAShrinkAfterAPurge` fails with the first attempt.

**Cost.** As for [bug 60](bug-60-cursor-expires-after-two-moves.md): tombstones stay for up to one more retention after a move.
