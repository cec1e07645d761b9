# Bug 404: a repeated reshard was refused after a replacement

**Found by** the model tester of the operator's tools.

**How it showed.** A growth was interrupted, and one added voter was replaced on another host. The same command then exited with 2, and advised removing the shard.

**Cause.** It accepted only the hosts of current nodes.

**Fix.** A region may have as many unknown hosts as it has replaced nodes in the shards that were added last.

**Test.** The cluster module's `NodeReplacementTest.repeatedGrowthMayNameAHostWhoseNodeWasReplaced`.

**Cost.** After such a replacement, one mistyped host goes unreported in a command that adds no node.
