# Bug 65: `MOVED` for a connection that had named another shard's key

Found by the model tester for RESP and stock clients.

**Symptom.** A standalone client got 21 `MOVED` errors from a stopping node, although it had named another shard's key before SIGTERM, or as the second key of each `MGET`.

**Cause.** Only a command's first key was examined, and only during the shutdown.

**Fix.** Every forwarded operation passes the connection's `KeyOrder`, which now notes a foreign slot. A read that could be redirected first has all of its keys examined.

**Test.** `ShutdownTest.neverRedirectsAfterAKeyOfAnotherShard`.

**Cost.** By reasoning, one array lookup for each operation that waits, and none for a cached read. A cluster client's connection that used an outdated slot map after a reshard is not redirected either.
