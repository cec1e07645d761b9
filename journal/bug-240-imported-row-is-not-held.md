# Bug 240: a read without a token went backwards from a snapshot's row

**Found by** simulation seed 8044288 ([bug 185](bug-185-failing-seeds.md)). It was not shown on real processes.

**How it showed.** A serving read replica imported a snapshot, and returned a row that was 18 ms old. The next read, at a far voter, returned the older row.

**Cause.** [Bug 35's fix](bug-35-reads-without-token.md) withholds the rows that the replica thread installs. An import bypasses that thread, and the repair of a moved row skipped the record too.

**Fix.** `SlotCopies`, through which every import passes, reports it to `RecentInstalls`. All rows of its slots count as new until one hold after its end. A first version reported imports through the catch-up's listener, and missed those of a move.

**Cost,** by reasoning. Reads without a token of those slots wait one hold while the files are ingested.

**Test.** `ImportedRowOrderTest`, which read version 0 without the fix. `DeferredRowsTest.readWithoutTokenWaitsForARepairedMovedRowToSettle` fails without the repair's record.
