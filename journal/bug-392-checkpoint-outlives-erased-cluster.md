# Bug 392: a resumed import skipped the rows that an erased shard had lost

**Found by** a model tester, by reading.

**How it showed.** An import was killed, and its cluster was erased and started with the same `cluster_id`. The rerun skipped the confirmed rows, and exited with 0.

**Cause.** A checkpoint is named after the `cluster_id` and the file. Nothing compared it with the cluster's contents.

**First fix.** Before it sends a row, a rerun reads the first confirmed key of each slot (`ConfirmedRowCheck`). It stops if one was never written.
After a purge, a missing key may have been deleted by a client. The rerun then stops only if that shard's slot range has kept none of its sampled rows; either value of `--purged-keys` overrides this [once it was reported](bug-450-purged-keys-option-hides-erased-shard.md).
At first only `skip` did. The model tester of the fix met that stop with one deleted key under a hash tag, and `skip` then left out the unsent rows.
Starting over by itself was rejected, since that overwrites live writes.

**Its limits,** by reasoning. The check misses a shard whose sampled keys were all written again, and one that has purged, if it holds one sampled row again. A forced recovery loses the newest rows, not the first ones.

**Fix.** The [job record](import-job-records.md) names each shard's generation, and a run stops if one has changed. That also covers a loss during a run, and `delete`, whose tombstones a forced recovery can lose. The sampling reads are gone.

**Tests.** `testing/reproductions/resume_skips_erased_rows.py` now forces a recovery, after which e6180f52 exits with 0 and rows are missing. `ImportJobTest.stopsIfAShardHasANewGeneration` and `failsIfAShardGetsANewGenerationDuringTheRun`.
