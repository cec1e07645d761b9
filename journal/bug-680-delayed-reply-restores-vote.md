# Bug 680: a delayed quorum reply restored a vote that its voter had discarded

**Found by** reading, in the search for other forms of [bug 501](bug-501-ignored-vote-counts-elsewhere.md), and then shown by a script in the simulation.

**How it showed.** A voter that had missed a slot's release and return reported its vote in a quorum reply, which the network delayed. The voter then caught up and discarded the entry.
A read replica counted the late vote, and made a row visible that had one valid vote of the two that it needs.

**Cause.** A vote was judged by the last move in its voter's stream. That is right for the records of that stream, but a quorum reply travels outside it, and the stream had overtaken the reply.

**Fix.** A quorum reply names the slot's last move that its sender had committed when it looked up its vote. The reader drops a reply whose vote is from an earlier move than its own, and asks again.
Comparing the request's epoch at the sender is not enough, since the reader can be as far behind when it asks.

**Test.** `OldSlotMapVoteTest.delayedQuorumReplyDoesNotRestoreADiscardedVote`, with a planted bug.

**Cost.** Four bytes per quorum reply.
