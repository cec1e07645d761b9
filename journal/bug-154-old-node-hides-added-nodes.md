# Bug 154: one node with an old topology hid added nodes from status --check

**Found by** a model tester's reading of the fix of [bug 111](bug-111-check-ignores-added-shard.md). Not run on real processes.

**Cause.** The command compared the file with the lowest node count that any node reported.

**Fix.** It takes the count of the newest topology, unless the file is newer still.

**Test.** `ClusterStatusCommandTest`.

**Cost.** None.
