# Bug 1323: a stopping node redirected a client that had named another shard's key

Fixed. Seed 50002994 at 964da87a found it.

**Cause.** A key of another shard shows that a client is not a Redis Cluster client, and ends its redirects. But after a connection's first `MOVED`, its writes are refused before their keys are looked at. A standalone client that named such keys only in writes so kept getting `MOVED`, up to the limit of 21.

**Fix.** The keys of such a refused write count too.

**Test.** `ShutdownTest.neverRedirectsAfterARefusedWriteOfAnotherShard`.
