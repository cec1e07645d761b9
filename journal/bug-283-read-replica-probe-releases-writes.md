# Bug 283: a read replica's probe reply released writes with an expired bound

**Found by** a model tester, by reading, and then shown on real processes.

**How it showed.** After a reshard and 16 idle seconds, a client pipelined four `LOCAL` writes of one key to the former owner, while the new voter paused for 3 ms. Three got `UNAVAILABLE`, in one of two tries.

**Cause.** Since [bug 102](bug-102-idle-link-reorders-writes.md), such writes wait for a recent clock sample. Any probe reply ended that wait, but a read replica's reply or an error gives no sample.

**Fix.** Only a reply that is passed to the write fence ends it.

**Test.** `ForwarderTest.probeReplyOfAReadReplicaReleasesNoOrderedWrite`.

**Cost.** None beyond that of bug 102.
