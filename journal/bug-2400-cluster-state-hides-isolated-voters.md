# Bug 2400: `cluster_state` was `ok` while no voter heard another

**Found by** a model that compared the docs with the promises of 0.3.0. The fix of [bug 1462](bug-1462-disk-queue-ignores-deadlines.md) had caused it.

**How it showed.** In the simulation, all datagrams between a shard's voters were lost, and their TCP connections worked. `CLUSTER INFO` said `ok`, although the shard could neither prove a read nor commit a write.

**Cause.** A copy with a cold cache reports `DEGRADED`, as an isolated one does. So that ioredis would connect to a cold cluster, any W `DEGRADED` voters counted as available.

**Fix.** A node adds `cache=cold` to its reply to another node's probe if that is its only fault, and only such a copy counts. Release 0.3.0 skips the word.

**Cost,** by reasoning. As in 0.3.0, the state is `fail` again while all copies of a shard have a backlog, or wait for `max_cache_fill_wait_ms`.

**Test.** `ClusterStateTest.shardOfIsolatedVotersFails`, which failed without the fix. `SlotDiscoveryTest` had expected the wrong answer.
