# Bug 60: a cursor expires after growing and shrinking

**Found by** the model tester of slot moves and changes.

**How it showed.** A cursor expired at 14 of 120 s, without a fault.

**Cause.** A new shard that inherits a purge bound purged at once. It knows commit times only since its start, so its reader clock was its start time, and the slots took that back with them.

**Fix.** A shard agrees on no purge for one retention after a move has brought it slots; `purge_waiting_for` says `move`. Every cursor from before the handoff has then reached its age limit anyway.

**Rejected.** Passing on the bound instead of the reader clock would assume that every inherited delete was committed at its stamp. A late commit could then be a silent gap.

**Test.** `MissedMoveTest.destinationDefersItsPurgeAfterAHandoff`.

**Cost.** Reasoned: a destination keeps tombstones for up to one more retention after its last handoff.
