# Bug 2046: an import missed the loss in a shard that was being removed

**Found by** a model that tested the operator's tools, on real processes. Release 0.3.0 has it too.

**How it showed.** During a reshard from two shards to one, shard 1 was erased or recovered by force. An import exited with 0, and 1,320 to 2,602 of its 8,000 rows were missing.

**Cause.** The import asked only the shards that own slots for their generations. It trusted a removed shard, since it had checked that one a segment ago. But the outage itself prolongs the segment, and the recovered shard hands its slots off within seconds.
Backups (2045), the refusal of a backfill (2040) and `restore --shard` (2043) had the same gap.

## Options

| Option | Verdict, by reasoning |
| --- | --- |
| Distrust a removal after a long segment, or a failed row | Stops imports without a loss, and misses one that was idle. |
| The source's loss sequence, which slots already have | Covers only the last handoff. |
| The highest loss clock of a slot's owners | A shard whose clock led hides a later loss. |
| **A list of the owners' losses in each slot range** | Chosen. |

## Fix

At feature level 3, a source that has ever lost writes adds its index and generation to the slots' `PurgeHistory`. It does so when it proposes the handoff, and again when it repeats a commit after a loss. If a later owner loses that list, its own generation changes.

`GENERATION LOSSES slot` returns the list, with the owner's last loss. The tools compare the union over all slots with that at their start. A move adds nothing to it, so no removal needs `--trust-removed-shards`, and a shard with an old loss may get slots again.
Nodes forward the command by slot, so a client with an outdated slot map also sees the loss of an added shard.

`restore --shard N` adds the slots that name the last loss of N. An earlier loss may have been repaired long ago, and a restore could revive purged keys there. So the sample of other slots stays, for that case and for lower levels.

## Tests

- `LostWritesTest.slotsKeepTheLossOfTheirFormerOwner` in the server fails if the source adds no loss.
- Five cases of `LostWritesTest` in transfer, and `ShardRestoreTest.restoresTheSlotsThatTheErasedShardHasHandedOff`, fail if the tools ignore the list.
- The tester's script now ends with exit code 1 of the import, after either fault. That of 2043 gets all 10,000 rows back.

## Cost

By reasoning. A control row grows by 33 bytes for each loss and slot range, and never shrinks; a cluster without a loss has the same rows as before. An import makes one request per slot range for each segment, in place of one per shard.

## Below feature level 3

Nodes of 0.3.0 drop a field that they do not know when they write the next step, so the slots have no list. There, every removal now stops an import until it gets `--trust-removed-shards`, and fails an export or a backup. That costs a rerun for each shrink during a job, which 0.3.0 did not need.

`importStopsAtARemovalBeforeFinalization` replaces the expected failure, and `backupFailsAtARemovalBeforeFinalization` fails without the check. With nodes of 0.3.0, the tester's script now ends with exit code 1 of the import.
