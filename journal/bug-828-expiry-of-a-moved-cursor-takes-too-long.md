# Bug 828: an expired cursor got `DEADLINE` after a move

**Found by** about one in 1,500 runs with servers. **Fixed.**

**How it showed.** Long after the last fault, `CHANGES` took its whole second and got `DEADLINE`. A reader that retries with that deadline never learns of the expiry.

**Cause.** The slots' owner asked each voter of the former owner for its log, in turn. When all had refused, it passed the request to its own peers, each of which asked them all again: up to 16 attempts in sequence, most with two round trips.

**Wrong guesses.** Earlier reports blamed pending entries that seemed to be stuck; in the traced run they were a few milliseconds old. Frequent purges seemed to starve the read, but a read of a whole shard does not wait for them.

**Fix.** If the former owner reports the expiry and the purge bound rules out a scan, the first member reports it too. Both facts hold for its whole shard.

**Test.** `RequestFaultTest.cursorFromBeforeAPurgeAndAMoveExpiresWithinTheDefaultDeadline`.
