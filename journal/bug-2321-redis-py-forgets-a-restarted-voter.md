# Bug 2321: redis-py's cluster client forgets a restarted voter (fixed in the documented settings)

**Found by** a model that tested stock clients.

**How it showed.** One shard had a read replica. Its voter was killed and restarted, and the read replica died later. With the documented settings, redis-py 8.1 then failed 195 of 195 reads. ioredis, Lettuce and Jedis recovered.

**Cause.** `CLUSTER SLOTS` omits a node that is down, and by default redis-py replaces its seed nodes with the listed ones. It reloads the map only after an error, so it never learned that the voter had returned.

**Fix.** The docs and the example set `dynamic_startup_nodes=False`. With it, one read of the tester's script failed.
No change of the node was tried. By reasoning, listing a dead node would send other clients to it, and a `MOVED` from a healthy read replica would be an error to a standalone client.

**Test.** `StockClientsEndToEndTest` runs the example with that option, but not the two faults.
