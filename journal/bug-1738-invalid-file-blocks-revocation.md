# Bug 1738: one invalid file blocked every revocation

**Found by** a model, by reading. With a damaged `read-only.password`, a user who was removed from `users.conf` kept its access.

**Cause.** A reload applied all files or none. The fingerprints had the same flaw: they ended at the first unreadable file, so a change of a later one was not even noticed.

**Fix.** `CredentialReader` reads each file by itself. An invalid one keeps what it granted before, and the others apply. The error and its alert stay until all are valid, and a node still refuses to start with one.

Applying only removals was the first idea. But an overwritten cluster secret would then leave the node with none.

| Invalid | What it keeps |
| --- | --- |
| `users.conf` | The previous users, whose password files still apply |
| A certificate or its key | The previous pair |
| `FILE.rotation` | The previous values, unless `FILE` has a new one |
| Two files with one secret | Each its previous value, so a copy grants nothing |

**The promise changed.** With an invalid file, a node had kept "all previous secrets and users". It now keeps those of that file, which is listed as a known issue: see [the decision](narrowed-promises.md#invalid-secret-files).

**Test.** `PartialReloadTest`. Ten of its eleven cases failed before; the other checks that a copied secret still grants nothing.

**Cost.** `INFO` lists no fingerprints while a file is invalid, so `cluster rotate` takes no step until it is repaired. Overwriting a secret works meanwhile.
