# Bug 101: a settings file is read while it is rewritten

**Found by** a run of `.ci/run` at 9bc03b84 on busy cores. It had been a lead.

**How it showed.** `ReshardEndToEndTest` failed with `node_id is missing`, from a second `cluster reshard`.

**Cause.** The first command rewrote every `node.conf` in place. A node that started then would have exited with code 2.

**Fix.** `NodeSettings.writeSettings` replaces the file by a rename.

**Test.** `DeploymentTest.readerOfASettingsFileNeverSeesARewriteInProgress`.

**Cost.** Reasoned: two flushes per settings file.
