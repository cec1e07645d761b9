# Bug 17: an error's advice made the import start over

**Found by** a model tester of import and backup. With a full checkpoint disk, the error said "choose another --checkpoint-dir. Run the same command again to resume."
That run found no checkpoint, and overwrote live writes.

**Cause.** The advice was wrong, in `RepeatedKeyFinder` and in `CheckpointFile`.

**Fix.** Both say to free space, or to move the directory's files first, and what happens otherwise. A run with an empty directory cannot be told from a first run:
the cluster holds no record of imports, and the default directory may be the full one.

**Test.** `CheckpointFileTest.advisesToMoveTheCheckpointIntoAnotherDirectory`.

**Cost.** None.
