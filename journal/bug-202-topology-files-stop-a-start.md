# Bug 202: a damaged copy of the topology, or a full disk, stopped a start

**Found by** a model tester's reading, and then shown on real processes.

**How it showed.** A node with an intact data directory exited because `.NAME.started.json` was damaged. A node on a full disk exited if its `topology.json` was newer than its `members.json`, before it could [trim its log](bug-46-full-disk-start.md).

**Cause.** `Membership.recoverConfig` treated every failed read or write as fatal.

**Fix.** A damaged copy is skipped and rewritten if `members.json` or the other copy is intact. Otherwise it may be the only record of a reshard, so the start still fails and names it.
A failed write is repeated every second, while the changes remain in the file from which they were read. A foreign directory is still refused.

**Tests.** `UnstoredTopologyTest.damagedCopyOfTheTopologyFailsAStartOnlyWithoutAnIntactOne` and `nodeStartsWithANewerTopologyThatItStoresLater`.

**Cost.** None expected.
