# Bug 62: an expired cursor gets UNAVAILABLE forever

**Found by** the model tester of slot moves and changes.

**How it showed.** With one region, or a dead read replica, the reader was told to retry forever.

**Cause.** The router reported the expiry once all of its links had refused. With one region it has none, and a dead read replica never answers.

**Fix.** Only voters count, and a shard's only voter reports the expiry itself. While a voter is down, `UNAVAILABLE` remains right, since its log may reach back further.

**Wrong guess.** The Java client seemed to have the same mistake, but its router lists only voters.

**Test.** `MissedMoveTest.onlyVoterReportsAnExpiredCursor` and `votersReportAnExpiredCursorWithoutTheirReadReplica`.

**Cost.** None expected; not measured.
