# Bug 700: a backfill hid a row that the session had seen

**Found by** a model tester, on real processes, before due times were released. **Fixed.**

**How it showed.** On one connection, `CGET` with a token returned a new value, and a plain `GET` then returned the old one. It took a backfill of the key that committed before the new value was due: 28 of 30 trials, and none of 30 without it.

**Cause.** A read must include every version that is stamped up to its session's clock. `KeyHistory` skipped a block by the stamp of its lowest version. A backfill has the lowest version, but can have the highest stamp.

**Fix.** A block records its lowest stamp.

**Test.** `RecentVersionsTest.laterBackfillHidesNoRowThatTheSessionHasSeen`, and `testing/reproductions/backfill_hides_row_from_session.py`.
