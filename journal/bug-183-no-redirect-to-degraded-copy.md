# Bug 183: a stopping node sent no redirects while the other copy was degraded

**Found by** `stockClientsReadThroughRollingRestart` on two cores. A read replica closed its connections straight after its drain delay, and reads of Lettuce and redis-py failed.

**Cause.** A stopping node redirected only to a copy that answered one probe as healthy. The voter had started a second before, and probably reported a backlog; that reply is not logged.

**Fix.** Without a healthy copy in the region, it redirects to a degraded one, which still answers.

**Test.** `ShutdownTest.redirectsToADegradedCopyIfNoneIsHealthy`

**Cost.** By reasoning: two copies that stop together may redirect to each other, within the usual limits, and take 1 to 6 s longer.
