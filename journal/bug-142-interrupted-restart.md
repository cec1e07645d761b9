# Bug 142: an interrupted `--restart` could not be resumed as advised

**Found by** the model tester of the import fixes, as a lead. The second row was found while confirming it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `--restart` was killed in its wait of 20 s. A rerun without the option resumed the run before it, left out that run's confirmed rows, and exited with 0. | The old checkpoint stayed until the first send. | It is renamed before the wait, also if it is in another directory. Deleting it would let the rerun skip the wait. |
| After a failure, the error said to run the same command again. With `--restart`, that overwrites later writes. | The advice ignored the option. | It says to leave the option out. |

**Test.** `ImporterTest.rerunContinuesARestartThatWasInterruptedInItsWait`, `CheckpointFileTest.restartDiscardsTheCheckpointOfAnotherDirectoryAtOnce`, and `TransferEndToEndTest.checkExitCodesOfInvalidInput` for the advice.

**Cost.** None.
