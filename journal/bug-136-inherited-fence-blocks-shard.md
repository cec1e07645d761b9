# Bug 136: one `UNKNOWN` write blocked the writes of another shard

**Found by** the model tester of the core.

**How it showed.** Slots had moved from shard 0 to shard 1. All wall clocks stepped by 600 s, a voter of shard 0 restarted, and one write to shard 0 through a1 got `UNKNOWN`. a1 then refused all 333 writes of its own healthy shard in 65 s. 9bc03b84 has it too.

**Cause.** Each write of a slot that had ever moved merged the former owner's current `AFTER` into the owner's. A restart steps one shard's clock, while the other only slews. The Java client had the same mistake, by reading.

**Fix.** A node keeps the `AFTER` of abandoned writes by slot, and the client by the slot map under which they were sent. Either is a time of the former owner from before the handoff, which the new owner's clock has passed.

**Test.** The client's `SlotMoveTest.newOwnerInheritsOnlyTheWritesThatWereAbandonedBeforeTheMove` fails without the fix. `ForwarderTest.shardInheritsOnlyTheAbandonedWritesOfTheMovedSlot` uses the new methods; the tester's script showed the node's part.

**Cost.** By reasoning, 128 KiB per node.
