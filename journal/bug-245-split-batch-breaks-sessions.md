# Bug 245: a session went backwards at a voter that had split a batch

**Found by** simulation seed 9013576. It was not shown on real processes.

**How it showed.** A voter lagged by six seconds, across a bulk write and a slot move. While it caught up, a read at confidence 0 returned a row below one that its session had seen.

**Cause.** The batch had a row of a released slot, so the voter made each other row a pending entry of its own, without the batch's votes. `SessionBound` concludes from missing votes that an entry was committed nowhere. The near cache's version tracker was a wrong first guess.

**Fix.** Such a row counts as possibly committed from its stamp on, like a whole batch.

**Cost,** by reasoning. Reads with a token of those rows' slots wait for the new votes, about one round trip.

**Test.** `SplitBatchSessionTest`.
