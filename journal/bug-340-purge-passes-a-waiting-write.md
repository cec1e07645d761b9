# Bug 340: a purge passed writes in their commit wait

**Found by** simulation seed 11031041, with a retention of 17 ms.

**How it showed.** 40 of 2,141 requests to a healthy quorum failed, beginning with `UNAVAILABLE a purge has passed the write's version`.

**Cause.** A peer restarted behind a slow link, so the commit wait exceeded the retention. A voter sealed a candidate once no entry below it was pending, but a write in its commit wait is not in the entry table.

**Fix.** A voter also seals no candidate at or above the stamp of such a write. The further second in which a conditional write is checked is not covered; that matters only at a retention of about 1 s.

**Tests.** `PurgeFaultTest.purgeDoesNotPassAWriteInItsCommitWait`, and the scenario in `RecordedScenarioTest`.

**Cost** (reasoned). A purge can wait for one commit wait.
