# Bug 1501: an import took an atomic update for a later write

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** A price import was killed and run again, while shoppers decremented the stock of some items. It exited with 0, and 50 of 50 updated items kept their old price. From a region 300 ms away that needed no fault: updates overtook the bulk writes, which got `UNKNOWN`. `delete` left updated keys in the same way.

**Cause.** A row that may have been sent was skipped if its key had a version above the segment's bound. That is right after a write, which replaces the row anyway. An update keeps most of its base, and nothing recorded whether that base was the imported row.

## Options

All but the last were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Send the row again | Undoes the updates that built on its first attempt. |
| List every changed key, and fail | Safe, and the fallback below feature level 3. But a plain import beside a sale would often fail. |
| Let updates keep the existing original version | No new format. But `MAXVERSION` would then replace acknowledged updates, against its documentation, and old and new results would look alike. |
| Store the version, and resend with `MAXVERSION` | The first plan. That write waits a second after its stamp, so a key with more than one update a second overtakes every attempt. |
| Resend with `IFVERSION` | Starves on a busy key too, and stores no hash. |
| **Store the version, and resend as an update** | Chosen. |

## Fix

- A *blind write* is one whose effect does not depend on the previous row. From level 3 on, each result stores the version of the last one below it. `IFVERSION`, `IFEQ` and `NX` are not blind: a compare-and-set of a JSON document keeps the old price just as `HINCRBY` does. `SEQUENCE` alone is blind.
- A result of 0.3.0 gives only an upper bound, which has the form of a purge bound. That settles every import that begins after the upgrade, also for a key that never gets a blind write again.
- Reads report that version with `WITHMETADATA`. `RowSender` saves the row with `CSTORE` if it is at most the bound. The sequencer repeats the comparison, and the stored row is blind itself, so a repetition changes nothing.
- An upper bound above the segment's bound lists the key, and the command exits with 3. The checkpoint keeps the count, so a rerun cannot turn that into 0. Code 1 would have invited a rerun, which starts at the first row.

All eight flags of the row header were taken. The new field uses a combination that no release wrote (`RowHeader`).

## Other rules that read a later version

| Rule | Finding |
| --- | --- |
| `delete`, `restore` | The same code; fixed with it. |
| Backfills | [Bug 1506](bug-1506-backfill-meets-an-update.md) |
| `--compare-only` | It gave the time of the last change, and the manual called a later one legitimate. It now says if that was an update or an expiry ([1507](bug-1507-comparison-ignores-attributes.md)). |
| `MAXVERSION` | Refuses with an error after an update, which is its promise. Unchanged. |
| The changes feed | Returns whole current rows, and infers nothing. Unchanged. |

**Cost.** A result has 16 more bytes, or 8 if it is a rewrite, on disk, in the cache and on the wire. A read of a cached row with a header loads one more word; plain rows are not affected. Neither was timed.

**Tests.** `UpdatedKeyTest`, `AttributesEndToEndTest.resumedImportReplacesOnlyTheUpdatesOfEarlierRows`, `UpdateCommandsTest.readReportsTheBlindWriteThatAStoreRespects`.
