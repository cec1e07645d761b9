# Bug 116: the changes feed omits a late delete after a shrink

**Found by** the model tester of the core. It had been a lead.

**How it showed.** A delete got `UNKNOWN`, and committed after a reader had taken its cursor. Its shard was then removed. Caught-up passes never had the delete.

**Cause.** The destination had already purged past the delete's version, so it removed the moved tombstone at once. The cursor was above that bound, and did not expire.

**Fix.** The destination reports its bound during the move. The source adds to the slots' reader clock the last time at which it installed an entry up to that bound. A reader before that time, for which the source's log is gone, gets the expiry error.

**Not covered, and not tried.** The slots move twice while the reader is away, and only the second destination has purged past the delete.

**Test.** `MissedMoveTest.lateDeleteBelowThePurgeBoundOfTheDestinationIsNoSilentGap`.

**Cost.** Reasoned: a restart or catch-up of the proposing voter counts as such an installation. A cursor from before it can therefore expire early, if the reader also stays away until the source's log is gone.
