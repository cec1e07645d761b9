# Bug 203: a sole survivor with a damaged log released no peer

**Found by** a model tester's reading, and then shown on real processes.

**How it showed.** Two voters were erased, and the first record of the third one's log was damaged. It had all rows, but its peers waited for "a voter that has kept its data", and `PING` offered only to start the shard empty.

**Cause.** The fix of [bug 112](bug-112-replaced-voters-form-a-cluster.md) took a `visibleThrough` of 0 for an empty disk. Damage before the first checkpoint, or a lost database, resets it too.

**Fix.** A node that starts with any row does not report that it has no data.

That alone gave a wrong answer: the peers replayed the survivor's new, empty log from clock 0, and reported its keys as missing. By reading, forced replacements did so before. A replaced log now has a floor of at least 1, so they get a snapshot.

**Test.** `LostWritesTest.survivorWithADamagedDiskReleasesItsErasedPeers`. Its first form damaged the log and passed without the fix, since a clean stop writes a checkpoint.

**Cost.** None expected.

**Later.** [Generations](shard-generations.md) replaced part of this fix. The database now records that its disk has had the shard's data.
