# Bug 1581: an import reported an erased shard after a reshard

**Found by** a model tester on real processes. Simulation seed 50033651 ([1384](bug-1384-open-seeds.md)) had a second form.

**Symptom.** An import was killed, and the cluster went from two shards to one and back. The rerun said that a shard was erased, and offered only `--restart`, which overwrites live writes. In the seed, a running import stopped with the same message.

**Cause.** `GenerationCheck` accepted a new shard only if no shard had left. It also forgot a shard that had given up its slots. If that shard got slots again, a loss from before the job counted as new. The second cause is from a model's reading of the seed's trace.

**Fix.** A new shard that has lost nothing counts as added, as long as one earlier shard remains; otherwise the cluster was created anew. The removed shard still needs `--trust-removed-shards`, also within a run if another was added in the same segment. The checkpoint keeps the generations of shards without slots.

Asking those shards too was rejected: one that is being removed may be stopped, and would fail the import.

The simulation's erasure gave the shard a new identity without the loss that `cluster init --force` records, so seeds 979 and 1251 then took it for an added shard. It now records that loss too.

**What stays.** A shard that lost writes before it got its first slots during the job still stops the import. Its generation does not say when that loss was, and the error is the safe answer.

**Tests.** The seed passes. `ImportJobTest.acceptsAShrinkAndAGrowthOnlyWithTheOption` and `acceptsAShardThatGetsSlotsAgainUnlessItHasLostWritesSince`.
