# Bug 2370: an added shard hid the loss of an import's record

**Found by** a model that tested [the fix of 2047](bug-2047-import-starts-over-after-erasure.md), on real processes.

**How it showed.** Below feature level 3, an import was interrupted, the only shard was erased and restored, and a second shard was added. A rerun on another machine replaced 100 later writes, and exited with 0.

**Cause.** The added shard had no loss, so its copies of the record counted as intact. It had got those slots from the erased shard.

**Fix.** Below that level, a loss of the first shard is enough to stop the run.

**Test.** `LostWritesTest.rerunStopsAlthoughAnAddedShardHasNoLoss` in transfer.

**Cost.** Such a cluster needs `--ignore-lost-jobs` once, even if another shard has kept the records.

**What stays.** After the finalization, slots that moved before it name no loss, as in [2043](bug-2040-tools-after-an-erasure.md#what-stays). The same rule at level 3 would stop the imports of every cluster whose shard 0 alone was ever recovered by force. `knownIssueSlotsThatMovedBeforeFinalizationHideALostRecord` shows it.
