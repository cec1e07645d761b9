# Bug 19: a resumed backfill undid a later backfill

**Found by** a model tester of import and backup. A backfill was killed, another corrected one of its rows, and the first was resumed: the correction was undone.

**Cause.** A backfill's version is always below a bound, which is a clock.

**Fix.** [The rule of bug 12](bug-12-import-resends-committed-row.md) compares the version's stamp.

**Test.** `ImporterTest.resumedBackfillReplacesEarlierBackfillsAndKeepsLaterOnes`.

**Cost.** None.
