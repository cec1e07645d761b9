# Bug 151: moved slots were never readable if the survivor had only their control row

**Found by** a model tester's reading, and on real processes by the model tester of the operator's tools.

**How it showed.** A voter missed a move, and got its control row just before both peers were lost. After `replace-node --force` and `FORCERECOVERY`, all three fetched the slots from each other without end, and refused every read of them.

**Cause.** A copy becomes complete only from a complete one. [Bug 29](bug-29-forced-replacement-missed-move.md) covers only a survivor without the control row.

**Fix.** A forced voter that has fetched the slots from all peers, under unchanged incarnations, declares its copy complete (`LostCopies`). It first logs a record that rebuilds the read replicas. A missing voter may have the rows, so it must return or be replaced first. It is not automatic, since a peer may still be importing a complete download.

**Failed attempt.** Starting the round again at every new slot view: each fetch creates one.

**Test.** `MissedMoveTest.forcedRecoveryGivesUpMovedRowsThatNoVoterHas`.

**Cost.** None expected. The new voters still wait for `FORCERECOVERY`, which the runbook now says.
