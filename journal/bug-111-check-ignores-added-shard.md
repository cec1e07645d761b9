# Bug 111: status --check ignores added nodes

**Found by** the model tester of the operator's tools.

**How it showed.** With a topology file from before a reshard, `cluster status --check` passed while the added shard was down.

**Cause.** It probes only the file's nodes.

**Fix.** `INFO` has `topology_nodes`. If the nodes know more than the file lists, the command says so and `--check` fails. It cannot fetch the topology, since `MERGETOPOLOGY` needs the admin password.

**Test.** `ReshardEndToEndTest.statusCheckFailsIfTheTopologyFileLacksNodes`.

**Cost.** A check with an outdated file now fails even if all nodes serve.
