# Bug 15: one shard's leading clock hid live writes in the others

**Found by** a model tester of the gate and clocks. While shard 0's version clock led, a resumed import overwrote live writes of shard 1.

**Cause.** The bound was the highest clock of all shards.

**Fix.** `CurrantClient.fetchVersionBounds` returns one bound per slot range, for [the rule of bug 12](bug-12-import-resends-committed-row.md). Slots keep their bound across a move, since the
destination stamps above the source's clock. The fetch is repeated if the slot map changed meanwhile.

**Test.** `ImporterTest.keepsLiveWriteWhileAnotherShardsClockLeads`.

**Cost.** One number per slot range in the checkpoint.
