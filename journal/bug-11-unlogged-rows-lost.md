# K11: rows of an imported snapshot were lost silently

**Found by** the model tester for storage. After a snapshot import, one flipped bit in `MANIFEST` left 2,000 of 2,000 keys missing at confidence 1.
A `rows/` from before the import brought back 5,000 deleted rows, which anti-entropy copied to the healthy voters.

**Cause.** Recovery took the database for whole if the log reached back to its checkpoint. An import bypasses the log, yet the log's
`visibleThrough` relies on it. RocksDB takes a damaged record length in `MANIFEST` for a torn tail, and opens an earlier state without an error.

**Fix.** The database and `log/rows-token` share a random token (`LogBinding`). It changes after each import and each write of the slot manifest,
which also covers the rows that a move brings. The database is written first and keeps the previous token, so a crash between the two writes is no damage.
On a mismatch the log is quarantined, the disk counts as incomplete, and only the database's own checkpoint is trusted.

A counter was rejected: after a restore, two histories of one directory reach the same count with different rows.

| What is old or missing | What shows it |
| --- | --- |
| The whole directory, or the log's tail | The marker |
| `rows/`, from before the log's first segment | The checkpoint |
| `rows/`, from before an import or a move; `rows/` of another directory | The token (new) |
| `log/` | The checkpoint, the marker or the token |
| The oldest segment, with a pending vote | `oldestPendingClock` (new; the disk passed as complete) |
| The directory and a marker that one start could not update | That start deletes the marker (new). If it cannot, the documented marker rule still applies. |

**Tests.** `PartlyOldDirectoryTest`. Its four cases of damage failed before the fix.

**Failed attempt.** The first token had a flush of its own. The extra table file started a compaction earlier in `BatchTest`, which copies a live directory. It now shares the first checkpoint's flush.

**Cost** (reasoned). One memtable flush and two `fsync` calls per imported group of files, and two `fsync` calls per write of the slot manifest, which is part of a move's write pause.
Older directories get their token at the first start, so a loss from before the upgrade is not detected.
