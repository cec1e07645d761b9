# Bug 400: a running reshard ignored the replacement of shard 0's voters

**Found by** the model tester of the operator's tools.

**How it showed.** Shard 0 lost its majority during `cluster reshard`, and `replace-node --force` restored it. All nodes served, but the command waited 100 s more for the replaced nodes, and failed. A rerun succeeded.

**Cause.** `TopologyPublisher.exchangeWithMajority` looked for new voters only in a majority's replies.

**Fix.** It starts again as soon as any reply names other voters, as a rerun would. It still returns only with a majority of those.

**Test.** `TopologyPublisherTest.followsAReplacementThatOnlyTheSurvivorReports`. The tester's script passes with two regions.

**Cost.** None, by reasoning.
