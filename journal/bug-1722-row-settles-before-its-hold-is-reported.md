# Bug 1722: a row settles before its hold is reported

**Found by** models, by reading the fixes of [bug 35](bug-35-reads-without-token.md) and [bug 1327](bug-1327-silent-copy-forgets-the-hold.md). No run of a cluster has shown it.

**How it showed.** In a unit test, a row without a due time was settled after the last reported hold, although no report had followed the row. If the hold had grown, another copy could still return the previous version.

**Cause.** A catch-up or a quorum reply can bring a row without a report of the hold. A copy assumed the longest hold only after 100 ms without reports.

**Fix.** Such a row gets the longest hold until a report arrives that was *sent* after it (`RecentInstalls.awaitReport`). The first version took any report, also one that had been delayed while the catch-up was not.

**Cost,** by reasoning. That report takes one link's delay, which a voter's hold exceeds. While a link's offset is suspended, it takes a round trip.

**The second case of this bug** was an entry that the peers commit from a quorum reply, while its coordinator's disk and their streams stall. By reasoning, it cannot occur: W peers have voted, a read at the coordinator needs the watermarks of N-W, and there are only N-1. So one of those watermarks follows a vote. No test was written for it.

**What stays,** by reading. Under `ack_hold=off` and `adaptive`, and for the rows of a snapshot, only the rule of 100 ms applies.

**Tests.** `RecentVersionsTest.rowWithoutADueTimeWaitsForTheNextReportOfTheHold` and `reportThatWasSentBeforeARowDoesNotSettleIt`, which failed without the fixes.
