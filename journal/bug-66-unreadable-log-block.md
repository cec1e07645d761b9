# K66: a log block that gave EIO was never quarantined

**Found by** the model tester for storage. Every `CHANGES` page over the block failed, and the node stayed `READY`.

**Cause.** `LogReplay` reported a failed checksum as damage, but passed a failed read only to its caller.

**Fix.** It reads as the start-up scan does: the block is tried once more by itself, and then reads as zeros, which fails the record's checksum.
A channel that an interrupt closed is not damage.

**Test.** `CatchUpTest.unreadableSegmentFailsTheDonorAndIsQuarantined`.

**Cost** (reasoned). Two consecutive transient read errors now cost a catch-up.
