# Bug 18: a backfill replaced the rows of a resumed import

**Found by** a model tester of import and backup. After a backfill and a resumed plain import of equal values, another backfill replaced 4,999 of 5,000 rows.

**Cause.** The resumed import took an equal value for its own write, so the rows kept their backfill versions.

**Fix.** Under [the rule of bug 12](bug-12-import-resends-committed-row.md), only versions decide. To a plain import or a delete, a backfill version of any age shows that its row is not committed.

**Test.** `ImporterTest.rerunReplacesAnEqualBackfilledValue`. The mock node's versions used to start at 8, which are all backfill versions; they now start at the first live one.

**Cost.** A resumed import also writes the rows whose keys already had an equal value.
