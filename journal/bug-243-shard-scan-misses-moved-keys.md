# Bug 243: a cluster client's scan missed the keys of an added shard

**Found by** the model tester of the clients.

**How it showed.** A running redis-py cluster client named `indexer@shard` scanned 61 minutes after a growth from two to three shards. It got 671 of 1,000 keys, and no error.

**Cause.** A shard's scans covered its former slots for an hour. But nodes forward commands instead of redirecting them, so the client never reloaded its slot map.

**First fix.** The hour applied to the opening of the connection. That still failed a client that reconnected after the hour with its old map: its commands equal those of a client with the new map.

**Fix.** No time limit is safe, so there is none. A shard's scans cover every slot that it ever gave up, as its control rows record.

**Cost.** A client that knows all shards gets a moved key once from each shard that has owned it, and the former owners forward those pages. After a growth from two to three shards, that is a third more rows. `SCAN` permits repeated keys.

**Test.** `KnownIssuesEndToEndTest` runs `testing/reproductions/shard_scan_misses_moved_keys.py`. Its scan on a new connection was an expected failure at e6180f52.
