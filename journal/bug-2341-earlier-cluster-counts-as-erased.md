# Bug 2341: a cluster from before 0.2.0 counted as erased

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** `import --backfill` refused an upgraded cluster of release e6180f52, since "a shard was erased or recovered by force".

**Cause.** Data formats 1 and 2 record a loss at each shard's first start. `GENERATION LOSSES` listed it, and the tool also took it from the generation's text.

**Fix.** The list omits that record, and the tool uses only the list where it exists. Below feature level 3, the text does not tell that record from a forced recovery, so the backfill needs the finalization or `--purged-keys=write`.

**Test.** `LostWritesTest.firstStartOfAnEarlierFormatIsNoLoss` in transfer fails without the tool's part. The list's part has no test in CI.

**Cost.** None.
