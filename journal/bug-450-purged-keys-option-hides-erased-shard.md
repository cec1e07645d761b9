# Bug 450: `--purged-keys` let an import resume on an erased cluster

**Found by** the model tester of the operator's tools, as a remainder of bug 392.

**How it showed.** An import with `--purged-keys=write` was killed. The cluster was erased, and purged one unrelated tombstone. The same command printed "imported 5000 rows" and exited with 0, with 4,394 keys stored.

**Cause.** After a purge, an erased shard reads like one whose sampled keys were deleted. The option counted as the operator's statement that they were deleted, even if it had been chosen before the loss.

**First fix.** The check runs under every policy. A run without the option records its stop in the checkpoint, and the option overrides only a recorded stop. Repeating one command therefore never passes it. The next checkpoint clears the record.

**Rejected.** Overriding after any earlier stop lets a retry loop pass. Never overriding leaves only `--restart`, which undoes real deletes.

**Its cost.** If clients did delete all sampled keys of a slot range, a command that already has the option needs two more runs.

**Its limits,** by reasoning. The stop names one key, and the override covers every shard. An operator who overrides it on an erased shard still loses the confirmed rows.

**Fix.** A shard's [generation](import-job-records.md#generations) tells an erasure from purged deletes, so `--purged-keys` no longer overrides anything, and purged deletes of confirmed rows no longer stop a run.

**Tests.** `ImportJobTest.stopsIfAShardHasANewGeneration` runs without the option and then with it, which used to pass the check. `ImporterTest.rerunKeepsPurgedDeletesOfConfirmedRows` covers the deletes.
