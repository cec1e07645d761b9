# Bug 2421: a far voter made bursts of writes get `BUSY`

**Found by** simulation seed 50030557, one of [bug 1384](bug-1384-open-seeds.md). It failed with 10 of 10 run seeds.

**How it showed.** 563 of a burst of 1,865 writes got `BUSY` after 265 ms, a quarter of their deadline. In a scripted run with one voter 450 ms away and the other 12 ms, 4,268 of 6,000 did.

**Cause.** A queued write is refused once its commit would miss half of its deadline. The admission took the round trip to the farthest voter for that, although a commit needs only the nearest W-1.

**Wrong guess.** The pacing seemed to admit too few writes for that path.

**Fix.** It takes the round trip to the nearest W-1 reachable voters. The age of the quorum's last echo still counts if it is longer. The seed's scenario now passes with 10 of 10 run seeds.

**Cost** (reasoned). Under overload a write waits longer in the queue, by the difference of the two round trips. Half of its deadline still remains for the hold.

**Test.** `FarVoterBurstTest`.
