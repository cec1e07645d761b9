# Bug 51: a move waits for a donor with a hung disk

**Found by** the model tester of slot moves and changes.

**How it showed.** With one destination voter dead, and another's donor unable to flush, the move never committed.

**Cause.** That donor answered every request for changes promptly and with nothing new, so no fetch failed, and it was never replaced.

**Fix.** A donor whose `visibleThrough` has not changed for a second counts as failed, and the next one is asked.

**Test.** `SlotMoveTest.destinationVoterLeavesADonorWhoseFlushHangs`.

**Cost.** Reasoned: after a stall of a second, the remaining changes come from a farther region.
