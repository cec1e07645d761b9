# K30: a read replica kept the writes that FORCERECOVERY gave up

**Found by** the model tester for operator procedures: 100 of 100 new sessions went backwards from the read replica to a voter.

**Cause.** Nothing recorded that committed entries may be gone. The same happened without the command when two voters got empty disks.

**Fix.** Such a recovery logs a `LossRecord` before it votes: a sequence number, the voters that it did not ask, and the clock up to which it kept everything. The record is part of the purge state,
so every packet and every disk carries it. A read replica, or [an unasked voter](bug-105-returned-voter.md) that has heard a later clock, moves its rows and its log aside, and is rebuilt.

Without the command, a record is made only by a voter whose log has no batch from after a finished recovery. A power loss of the whole shard therefore rebuilds nobody.
Two voters that both return with old copies look the same as that power loss, and are not detected; they exceed the assumption on disks.

Raising the purge's reader clock instead was rejected: before the voters serve it blocks their own fetches, and afterwards the read replica has already passed it.

**Test.** `LostWritesTest`.

**Cost** (reasoned). 21 bytes in packets and in `purge-state`; the old form is still read. A running read replica is rebuilt after every `FORCERECOVERY` that was needed, even if nothing was lost, and forwards meanwhile.
