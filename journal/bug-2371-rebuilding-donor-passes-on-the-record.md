# Bug 2371: an empty voter kept given-up writes if their donor told it the record

**Found by** a model that tested the fix of [bug 2346](bug-2346-empty-voter-copies-excluded-voter.md), on real processes.

**How it showed.** As there, an empty voter had copied an excluded one. It then heard the record first from that donor, whose own rebuild had begun. The given-up writes returned at two copies, or at all.

**Cause.** A voter keeps its rows if the record's sender lacks the kept entries, since it may have their last copy. An excluded voter first waits to hear from all voters, but this one did not.

**Fix.** It now waits too. It needs only a packet of each voter, and not the record, since two such voters would otherwise wait for each other.

**Cost.** None, by reasoning: a voter with such a disk needs all its peers anyway.

**Test.** `ExcludedSurvivorTest.emptyVoterKeepsRowsOfARebuildingDonorOnlyAsTheLastCopy`. Its first case failed without the fix, and the second checks that a last copy survives. The tester's script passes.
