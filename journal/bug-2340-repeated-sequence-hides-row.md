# Bug 2340: a repeated event replaced a row, and no key was listed

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** A row had the sequence number 7, and a value that `DECRBY` had changed after event 7. That event was delivered again before the row was loaded. `restore --shard` and a resumed `import` kept it as a later write, and exited with 0.

**Cause.** The tools listed only a lower number, although the row would have refused an equal one too.

**Fix.** A key with an equal number that differs from its row is listed, unless its blind write is a restored row.

**Test.** `ShardRestoreTest.listsAKeyThatWasWrittenWithTheSequenceNumberOfItsRow` fails without it.

**Cost.** An import cannot tell its own row from such an event. So it also lists an unconfirmed row with a sequence number that arrived and was then updated.
