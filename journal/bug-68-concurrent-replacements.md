# Bug 68: concurrent replacements lose a node

**Found by** the model tester of operator procedures.

**How it showed.** Two `replace-node` commands exited with 0, and `topology.json` had only one of the new nodes.

**Cause.** Each read the file, talked to the nodes for seconds, and wrote its own result.

**Fix.** Every command that changes the file holds `topology.json.lock` from its read to its write: replacements, read replica changes and each update of a reshard.

**Test.** `NodeReplacementTest.concurrentReplacementsAllReachTheTopologyFile` in `cluster`.

**Cost.** Such commands run in turn. One that waits for two minutes fails with an error.
