# Bug 350: a plain read goes backwards after a pause

**Found by** the model tester of recorded histories.

**How it showed.** With two regions, `GET` returned a new value at b0. A later one returned the old value at the coordinator a0, which had been paused for 0.8 s. It showed in 10 of 40 trials, and in none of 20 without the pause.

**Cause.** Where W exceeds N-W+1, a node that misses a voter stops waiting for its pending entries ([bug 35](bug-35-reads-without-token.md)). It took its own pause for that silence until it had read its queued packets.

**Fix.** A read goes on waiting while the replica thread's poll is overdue, and for 0.5 s after such a poll.

**Test.** `TokenlessReadTest.pausedCoordinatorWaitsForTheVotesInItsSocket`. With the fix, the tester's script showed none in 40 trials.

**Cost.** By reasoning, a pause during a real cut delays such reads by up to 0.5 s.
