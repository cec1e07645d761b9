# Bug 581: a restarted source voter lost its fence

**Found by** the script for the remainder of [bug 199](bug-199-destination-keeps-lost-writes.md), in the simulation.

**How it showed.** A source had lost its commit in a forced recovery, and its voters then restarted. The destination became readable, but the source never released the slots, so the move did not end.

**Cause.** [`SourceFence`](bug-193-lost-handoff.md) looked at a loss record once. If the topology named the move only afterwards, no fence began, and only a fenced source releases without a commit.

**Fix.** An unfinished move in the control rows counts too.

**Limit,** shown by an expected failure in `SourceLossTest`. A voter whose topology and control rows both lack the move at that moment is still not fenced. A real node exchanges its topology with its peers as it starts.
In the test, the source takes writes while the destination answers reads, and the move had not ended 13 s later. A fence that begins once the move is known would come too late for the writes until then.

**Test.** `SourceLossTest.newerCopiesDoNotCountForALostCommit`.
