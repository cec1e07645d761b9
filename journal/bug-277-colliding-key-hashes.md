# Bug 277: a write failed because of another key with the same hash

**Found by** a model tester, by reading. Shown with the Java client and scripted nodes.

**How it showed.** A node refused a write or bulk row of `key` once, and the session wrote a four-byte key that starts with a zero byte. The first write got `UNAVAILABLE` instead of another attempt.

**Cause.** `KeyHash.hashBytes` adds the length to its seed, where the key's bytes can cancel it. The client and a forwarding node order writes by that hash. With the importer's seed of 0 it is also only an XOR, which by reading ends a segment early.

**Fix.** These callers use `KeyHash.hashKey`, which mixes the length in last.
Leases keep the old hash, since released clients compute it. By reading, a collision is safe there: a hit compares the key, and a read that misses the other key's version is repeated with the current token after 20 ms.

**Test.** The two tests of `BulkRowOrderTest` that end in `WithTheSameLeaseHash`.

**Cost.** One multiplication per write.
