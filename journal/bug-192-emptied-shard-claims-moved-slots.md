# Bug 192: an emptied shard 0 served the slots that had moved away

**Found by** the model tester of operator procedures.

**How it showed.** After growth to two shards, shard 0 was started empty, with its first `topology.json`. It answered "missing" for 100 of 100 keys of shard 1, and acknowledged 100 writes of them, which it dropped 40 s later.

**Cause.** Only `members.json`, in the data directory, recorded the reshard. The old file names no other shard that could be asked.

**Fix.** A node also keeps its last topology beside both [start records](bug-112-replaced-voters-form-a-cluster.md), and merges those copies at a start. They are separate files, since the operator deletes the records themselves.

**What remains has no fix,** for the reason given in bug 112: hosts that are all installed again from the first `conf/` look as they did at the cluster's first start, until another shard happens to call. The runbook asks for the current file.

**Test.** `MissedMoveTest.emptiedShardWithItsFirstTopologyDoesNotClaimMovedSlots`. `reproductions/reinstalled_shard_claims_moved_slots.py` shows the remainder.

**Cost** (reasoned). Two more small files are flushed at each change of the topology.
