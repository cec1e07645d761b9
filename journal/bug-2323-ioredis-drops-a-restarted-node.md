# Bug 2323: ioredis's cluster client drops a restarted node (fixed in part, by a setting)

**Found by** a model that tested stock clients.

**How it showed.** One node of three shards was restarted. From then on, ioredis 6.2 with the documented settings scanned and counted 193 of 300 keys. For 27 of that shard's 107 keys, the first of two pipelined `SET`s won. A shrink reordered writes too.

**Cause.** ioredis drops a node whose connection closes, and reloads its map only after `MOVED`. Until then it sends each command of those slots to a random node. Nodes forward such commands, so that state never ended.

**Fix.** The docs and the example set `slotsRefreshInterval: 1000`. With it, the tester's script found all 300 keys and no reordered write, after a restart and after a shrink.

**Why the node sends no `MOVED`.** By reasoning: a cluster client's connection looks like a standalone client's, which relies on forwarding, and a redirected write can be reordered too ([bug 1](bug-01-redirect-order.md)).

## What stays

By reasoning, the same happens from the node's stop until the next reload. The writes then reach the owner through different forwarding nodes, which is what remains of [bug 401](bug-401-map-reload-reorders-writes.md#what-remains).

**Test.** The script of bug 401 is the expected failure for that order. `StockClientsEndToEndTest` runs the example with the setting, but without a restart.
