# Bug 1910: a read with a fallback waits for another read's miss

**Found by** a model that tested reads, on real processes, an hour after [shared misses on slow networks](client-stalls.md) had introduced it. No release has it.

**How it showed.** A Java client with a near cache and a local round trip of 2 ms read a hot key both with and without `withFallback(5 ms)`. In the first 2 s of a cut, 2 to 9% of the reads with a fallback took about 250 ms.

**Cause.** Such a read joined the miss of a read without a fallback, which waits at the node. It then waited for a quarter of its deadline.

**Fix.** On a slow network, a read with a fallback shares no miss, as in release 0.3.0. Sharing only with a read of the same fallback time was rejected: an answer by fallback is not cached, so the second read would still send its own request afterwards.

**Test.** `IsolatedRegionTest.fallbackReadsDoNotWaitForDefaultReadsOnASlowLocalNetwork`.
