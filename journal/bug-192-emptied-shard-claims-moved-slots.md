# Bug 192: an emptied shard 0 served the slots that had moved away

**Found by** the model tester of operator procedures.

**How it showed.** After growth to two shards, shard 0 was started empty, with its first `topology.json`. It answered "missing" for 100 of 100 keys of shard 1, and acknowledged 100 writes of them, which it dropped 40 s later.

**Cause.** Only `members.json`, in the data directory, recorded the reshard. The old file names no other shard that could be asked.

**First fix.** A node also keeps its last topology beside both [start records](bug-112-replaced-voters-form-a-cluster.md), and merges those copies at a start. They are separate files, since the operator deletes the records themselves.

Hosts that are all installed again from the first `conf/` have no such copy, and served until another shard happened to call. Now each voter of shard 1 calls its region's voter of shard 0 every second. An empty shard 0 listens for 3 s, and asks its peers, before it opens its directories. Nodes without a password do neither, since they all share one host.

**What remained:** the same, while no call of shard 1 arrives in those 3 s. A first start must serve after some time T with only the nodes in its file. If the other shards are down or cut off for T, the reinstalled hosts have the same files and receive the same messages as at a first start, so they must serve too. Only the date differs, and the released docs let a `conf/` be of any age. The runbook asks for the current file.

**Fix.** An empty shard 0 now waits for [`cluster init`](shard-generations.md), which first gives it the operator's topology. The wait for shard 1's call moved from the node into that command.

**Tests.** `MissedMoveTest.emptiedShardWithItsFirstTopologyDoesNotClaimMovedSlots` and `reinstalledShardZeroLearnsOfARunningShard`. `testing/reproductions/reinstalled_shard_claims_moved_slots.py` fails at e6180f52.

**Cost** (reasoned). Two more small files are flushed at each change of the topology, and each voter of shard 1 makes one TLS connection per second.
