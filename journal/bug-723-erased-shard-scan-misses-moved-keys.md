# Bug 723: an erased shard's scan missed the slots that it had given up

**Found by** a model tester. After `cluster init --force`, an `@shard` scan of a client with an old slot map missed the intact keys of another shard.

**Cause.** The scan recognized a former slot by its handoff clock, which is 0 when a move is restored from the topology.

**Fix.** It uses the slot's epoch. An erased shard may also have forgotten that it ever owned a slot, so it scans every slot that has moved, until its next loss record.

**Test.** `testing/reproductions/erased_shard_scan_misses_moved_keys.py`.

**Cost** (reasoned). More duplicates in the scans of such a shard.
