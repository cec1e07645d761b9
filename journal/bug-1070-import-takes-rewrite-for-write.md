# Bug 1070: a resumed import took an expiry for a live write

**Found by** a model, from the code: rows stored `originalVersion`, and nothing but the sequencer read it.

**Symptom.** A key holds an old value with a TTL. An import reserves the key's row and is interrupted before it sends it. The old value expires. The resumed import counts the row as superseded, exits with 0, and the key is missing.
A write with `MAXVERSION` likewise got `ERR`, although no client had written the key. Both were reproduced. By the code, the rewrite that ends an interrupted atomic update had the same effect.

**Cause.** A rewrite gives a row a new version. `RowSender` and `ConditionalWrites` compared that version with their bound.

**Fix.** Both compare the *write version*: the original version of a rewrite, and otherwise the version. A read with `MAXVALUE` reports it as a fourth attribute, also for a tombstone and for a row that a read finds expired before its tombstone is stored.
A rewrite above the conditional write's own stamp would hide that write, so it then gets `UNAVAILABLE`, and the bulk writer sends it again.

| rejected option | reason |
| --- | --- |
| Let the conditional write decide, with no new field in reads | Each row that the interrupted run did save would need one: up to 150,000 at 5,000 a second. The import also could not tell a rewritten purge bound from a write. |
| Write a backfilled row as an ordinary write over a rewrite | Every later backfill of the key would lose to it, and be acknowledged. So a backfill still loses to a rewrite, as to a delete, and the summary counts the row. |

**Tests.** `AttributesEndToEndTest.resumedImportReplacesValuesThatExpiredSinceItsInterruption` and `ConditionalWriteTest.rewriteDoesNotExceedTheMaximumVersion` both failed before. The rewrite after an interrupted update has no test of its own.

**Cost.** A rewritten row takes 22 more bytes in replies with attributes.
