# Bug 242: `import` failed after the cluster had grown by one shard

**Found by** the model tester of the clients.

**How it showed.** After a reshard from 15 to 16 shards with `client_memory_mb=64`, 50 of 50 calls of `fetchVersionBound` got `BUSY` on an idle cluster, and an import of ten rows failed.

**Cause.** The new shard has one slot range from every other. The client sent a scan for each range at once, and a node reserves 4 MiB for each.

**Fix.** A shard's ranges are scanned one after another. One scan per shard was rejected: with an old slot map, a moved range would get its former shard's clock.

**Cost,** by reasoning. One local read per range, in sequence, for each segment of an import.

**Test.** `VersionBoundTest`.
