# Bug 23: the changes feed has a gap after a slot move

**Found by** the model tester of slot moves and changes.

**How it showed.** With one source voter down, wiped or paused across a move, caught-up passes lacked 500 of 1,000 changes.

**Cause.** The new owner asked any replica of the former owner for the logged keys. A replica that learns of the release first does not log the slots' rows, yet its `visibleThrough` passes the handoff.

**Fix.** A former owner answers only if this incarnation recorded the final rows of the committed attempt (`SlotAccess.hasLoggedFinalRows`). That is the proof on which the destination's copy already rests. If every replica refuses, the new owner returns all rows of the range.

**Rejected.** Always scanning is simpler, but sends every reader the whole moved catalog at each reshard. A durable record would change the manifest's format to save a rare repetition.

**Test.** `MissedMoveTest.changesDoNotComeFromTheLogOfAVoterThatMissedTheMove`. `changesAfterAMoveWithoutFaultsOmitUnchangedKeys` keeps the log path in use.

**Cost.** Reasoned: the proof is in memory. A reader that is still before the move when the source is unreachable, or after all its voters have restarted, gets every moved key again. No format changes.
