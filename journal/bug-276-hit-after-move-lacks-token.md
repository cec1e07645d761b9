# Bug 276: a session's token did not cover a near-cache hit after a slot move

**Found by** a model tester, by reading. Shown with the Java client and scripted nodes, not on a cluster, where the window is one lease.

**How it showed.** A new session read version 100 from the near cache, and exported an empty token.

**Cause.** All shards share the cache, but each has its own `VersionTracker`. Under the new slot map, the session hit a row that the former owner had returned, and its export included only the new owner's tracker.

**Fix.** A row is a hit only for calls that are routed to the shard which returned it.

**Test.** `SlotMoveTest.tokenOfANewSessionCoversARowThatWasCachedBeforeTheMove`, in `client`.

**Cost.** By reasoning, one comparison per hit, and one earlier miss per moved row.
