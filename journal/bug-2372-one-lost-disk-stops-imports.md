# Bug 2372: one lost disk beside a reboot stops imports and backfills (open)

**Found by** a model that tested the fixes of [2040](bug-2040-tools-after-an-erasure.md) and [2047](bug-2047-import-starts-over-after-erasure.md), on real processes. Those fixes caused it.

**How it showed.** In the only shard, one voter started on an empty disk, and another rebooted before that one had caught up. No row was lost. Every import exited with 1 until one got `--ignore-lost-jobs`, and `BACKFILL` got `ERR`.

**Cause.** The rebooted disk may be old, so the recovery records a possible loss, [as for changes cursors](narrowed-promises.md#changes-cursors). Both refusals take any such record for a loss.

**Why it stays.** If that disk is old, the shard has lost writes and job records, and the nodes see the same in both cases. Refusing only after an erasure would let an import or a backfill replace writes silently then. The guides and the messages now name this cause.

**Test.** `LostWritesTest.knownIssueChangesCursorExpiresAtARecoveryThatLosesNoWrite` in the server shows the refused backfill, after a forced recovery that loses nothing.
