# Bug 1643: an import missed the loss of a shard that came and went

**Found by** a model tester of the operator's tools, on real processes. [The design](import-job-records.md) had predicted it.

**Symptom.** An import was killed. A shard was added for a sale, erased, started empty, and removed. The rerun exited with 0, and 100 of 3,000 rows were missing.

**Cause.** The job compared the generations of the shards at two instants, and that shard was in neither list.

## Options

| Option | Verdict, by reasoning |
| --- | --- |
| Use the clock that moved slots inherit for the changes feed | A purge raises it too, so every growth would look like a loss. |
| Store a loss clock with the slots, or the last removal in the topology | Exact, but a new format. |
| **Derive the last removal from the topology** | Chosen. |

A reshard step either adds shards, moves slots or removes shards. The topology records the step of each shard's addition, and of each slot's last two moves. So a removal is a step that has left no trace (`ShardChanges.findLastRemovalStep`). The checkpoint keeps the last such step, and a higher one needs `--trust-removed-shards`. Within a run that applies only if the job has seen no shard leave.

**Cost.** One more request per shard and segment. The option is also needed if all slots of one step have moved twice more, or if an import starts between a shrink's last move and its removal.

**Tests.** `ImportJobTest.stopsIfAShardWasAddedAndRemovedBetweenTwoChecks`, `ReshardTopologyTest.onlyARemovalRaisesTheRemovalStep`.
