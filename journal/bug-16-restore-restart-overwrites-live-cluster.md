# Bug 16: `restore --restart` overwrote a cluster in use

**Found by** a model tester of import and backup. A restore failed its comparison and left its checkpoint. Later, `restore --restart` overwrote live writes, with exit code 0.

**Cause.** The check for an empty cluster was waived because a checkpoint matched, and only afterwards did `--restart` discard that checkpoint.

**Fix.** The check asks the same `CheckpointFile` that the run uses. A checkpoint of a run that wrote nothing waives nothing either, and a refused restart keeps the checkpoint.

**Test.** `TransferEndToEndTest.restartedRestoreRefusesAClusterThatHoldsKeys`.

**Cost.** A partly restored cluster can be resumed, but not restarted.
