# Bug 17: an error's advice made the import start over

**Found by** a model tester of import and backup. With a full checkpoint disk, the error said "choose another --checkpoint-dir. Run the same command again to resume."
That run found no checkpoint, and overwrote live writes.

**Cause.** The advice was wrong, in `RepeatedKeyFinder` and in `CheckpointFile`.

**First fix.** Both say to free space, or to move the directory's files first. That alone left the overwrite to anyone who changed or forgot the option.
So a run without a checkpoint also looks into the default directory, which can be read even when it is full. A run with another directory keeps a symbolic link there. If either leads to an interrupted run
of the file, the new run stops and names the checkpoint.
The link is made before the run's first wait. At first it came with the first checkpoint, which a resumed run writes late; the next model tester lost 50 of 50 writes that way.

Resuming from the other directory was rejected: if that is read-only, its checkpoint could never be removed, and every later import of the file would skip rows.

A run that cannot write the default directory, as with a read-only home, puts the link into the temporary directory. Every run looks there too.
It follows only a link of its own user, since a run deletes the checkpoint that it replaces.

**What remained.** If a run can write neither directory, or the rerun shares neither with it, as in a new container, a rerun with another `--checkpoint-dir` starts over.
Refusing a run without a link would break imports on a read-only root file system. A link beside the input needs a writable input directory, and a marker key in the cluster would show in scans and exports. Neither was built.

**Fix.** The checkpoint is now [in the cluster](import-job-records.md), under keys that scans and exports omit. The links are gone.

**Tests.** `testing/reproductions/rerun_elsewhere_starts_over.py` loses its live write at e6180f52. `ImportJobTest.resumesFromAnotherMachineOrAPipe` also changes the host and the path.
