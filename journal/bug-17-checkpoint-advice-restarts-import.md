# Bug 17: an error's advice made the import start over

**Found by** a model tester of import and backup. With a full checkpoint disk, the error said "choose another --checkpoint-dir. Run the same command again to resume."
That run found no checkpoint, and overwrote live writes.

**Cause.** The advice was wrong, in `RepeatedKeyFinder` and in `CheckpointFile`.

**Fix.** Both say to free space, or to move the directory's files first. That alone left the overwrite to anyone who changed or forgot the option.
So a run without a checkpoint also looks into the default directory, which can be read even when it is full. A run with another directory keeps a symbolic link there. If either leads to an interrupted run
of the file, the new run stops and names the checkpoint.
The link is made before the run's first wait. At first it came with the first checkpoint, which a resumed run writes late; the next model tester lost 50 of 50 writes that way.

Resuming from the other directory was rejected: if that is read-only, its checkpoint could never be removed, and every later import of the file would skip rows.
A run that cannot write the default directory leaves no link. To later runs with a third directory it is as invisible as a run on another machine.
`CheckpointFileTest.knownIssueRunWithoutALinkStartsOverInAnotherDirectory` is the expected failure.

**Test.** `CheckpointFileTest.advisesToMoveTheCheckpointIntoAnotherDirectory` and `refusesToStartOverInAnotherDirectory`.

**Cost.** A run with `--checkpoint-dir` also writes one link into the default directory, until it finishes.
