# Bug 69: a replacement takes a used metrics port

**Found by** the model tester of operator procedures.

**How it showed.** On a host that already had a node, the new node exited.

**Cause.** `replace-node` copied `metrics_port`; only the commands that add nodes raised it.

**Fix.** `DeploymentFiles.publishNode` assigns the port for all of them.

**Test.** `NodeReplacementTest.replacementGetsAMetricsPortThatIsFreeOnItsHost` in `cluster`.

**Cost.** None.
