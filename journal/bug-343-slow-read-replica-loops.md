# Bug 343: a read replica that reopened slowly discarded its disk in a loop

**Found by** a model's reading of the fix of bug 266, and confirmed in a scripted simulation.

**How it showed.** With a retention of 100 ms, steady deletes and 6 s to reopen, a read replica discarded its disk 17 times in 100 s and never served.

**Cause.** The voters waited a fixed 5 s for it.

**Fix.** The timeout doubles, up to 80 s, whenever a purge lies between two starts. Two starts without a purge reset it, so that the backoff does not let a crash loop block all purges. A reopening that exceeds both 80 s and the interval of purges can still loop.

**Tests.** `PurgeFaultTest.readReplicaThatReopensSlowlyIsRebuilt` and `readReplicaThatNeverServesDoesNotStopPurges`.

**Cost** (reasoned). A read replica that starts and does not serve can delay a purge by 80 s instead of 5 s.
