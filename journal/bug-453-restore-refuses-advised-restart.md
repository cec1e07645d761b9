# Bug 453: `restore` refused the `--restart` that it advised

**Found by** the model tester of the operator's tools.

**How it showed.** With a checkpoint of an earlier release, the error and the docs advised `--restart`. `restore` then refused the partly filled cluster.

**Cause.** The advice was written for `import`.

**Fix.** That error and the docs say that a restore needs an empty cluster again.

**Test.** `CheckpointFileTest.refusesTheCheckpointOfAnEarlierRelease`.

**Cost.** None.
