# Bug 282: repeated reshards exceeded the stale bound

**Found by** the model tester of recorded histories, on real processes.

**How it showed.** Under `ack_hold=off`, a cluster grew and shrank ten times, with a write burst after each growth. 108 of 84,360 reads at 0.999 were stale, where 100 are allowed.

**Cause.** Each added node started with an unspent share, although other nodes had spent the window's budget. A shrink also raised the remaining nodes' shares at once.

**Fix.** Both kinds of share start as spent, as after a restart.

**Tests.** `ErrorBudgetRestartTest.addedShardAssumesThatItsShareIsSpent` and `ErrorBudgetTest.shareGrowsOnlyAfterTheRemovedNodesReadsHaveLeftTheWindow`.

**Cost.** By reasoning, those nodes wait for watermarks instead of estimating during their next 200,000 answers at each confidence.
