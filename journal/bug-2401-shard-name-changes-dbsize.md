# Bug 2401: a name with `@shard` changed what `DBSIZE` counts

**Found by** a model that compared the docs with the promises of 0.3.0. The fix of [bug 394](bug-394-summed-dbsize-misses-added-shard.md) had caused it.

**How it showed.** In the simulation, a client had such a name to limit its scans. After a reshard, the added shard replied 0 to it, and the first shard counted all keys.

**Cause.** The fix took the existing suffix for a request of the summable count, but 0.3.0 promises these clients the count of the node's shard.

**Fix.** Only a name that ends in `@sum@shard` gets the summable count.

**Cost.** A client that sums must be renamed to get the fix of bug 394.

**Test.** The last case of `HandoffKeyCountTest.clusterClientSumsAllKeysWithAnySlotMap`, which failed without the fix.
