# Bug 1545: reads failed when many keys shared a deadline

**Found by** a model that tested release 0.3.0 on real processes.

**How it showed.** After 50,000 keys expired together, most pages of 20 keys failed for 15 s.

**Cause.** A read of an expired key waited for a rewrite of that key, and a shard completes about 10,000 of those a second.

**Fix.** [Reads need no rewrite](expiry-design.md). That page has the figures, the cost and the tests. The bug stays while a shard's time is not the Unix time.
