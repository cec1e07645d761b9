# Bug 243: a cluster client's scan missed the keys of an added shard

**Found by** the model tester of the clients. **Fixed in part.**

**How it showed.** A running redis-py cluster client named `indexer@shard` scanned 61 minutes after a growth from two to three shards. It got 671 of 1,000 keys, and no error.

**Cause.** A shard's scans covered its former slots for an hour. But nodes forward commands instead of redirecting them, so the client never reloaded its slot map.

**Fix.** The hour now applies to the opening of the connection. An older connection's scans cover the former slots for as long as it lasts.

**What remains.** A client that opens a new connection after that hour, and still has the old map. Its commands equal those of a client with the new map, whose scan must be limited to the shard.

**Cost.** Until it reconnects, a client that does know the new shard gets the moved keys twice.

**Test.** `KnownIssuesEndToEndTest` runs `reproductions/shard_scan_misses_moved_keys.py`, and with `--reconnect` as the expected failure.
