# Bug 2063: `restore --shard` listed intact keys for repair

**Found by** a model that tested [the fix of 2041](bug-2040-tools-after-an-erasure.md), on real processes.

**How it showed.** Shard 0 got the slots of an erased shard. `restore --shard 0` loaded the 500 lost hashes, listed the 500 intact ones for repair, and exited with 3.

**Cause.** A key that only updates have written is suspect in a slot that was erased. The command treated all slots of the shard that way.

**Fix.** If some of the shard's slots [name a loss](bug-2046-import-misses-loss-in-removed-shard.md), it leaves out the others. If none does, it takes all, since a cluster that was created anew records no loss.

**Test.** `ShardRestoreTest.listsNoKeyOfASlotWithoutALoss` fails without it. The tester's script passes. An earlier run of it lost a connection on a loaded machine; that was not traced.

**What stays.** Below feature level 3, or if the destination once had a loss of its own, the list still has intact keys. In the second case, name the erased shard instead, which works after its removal too.
`ShardRestoreTest.knownIssueIntactKeyIsListedAfterAnEarlierLoss` shows the second case.

Leaving out the slots that name only the earlier loss was rejected. A backup has no time, so the same history results if both shards were erased after it, and those keys then do need a repair. A list that is too long loses no data.
