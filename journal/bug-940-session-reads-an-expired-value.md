# Bug 940: a session reads a value after its expiry

**Found by** seeds 20270119 and 20270537 at 34eec040, 2 of 879. Both have W = N = 2, asymmetric links and wall clocks far apart, so they are outside the timing assumption. The session promise must hold there too.

**How it showed.** In the first seed, node 1 told a session that a key had expired. 0.2 ms later, node 0 returned the value to the same session, by the path `quorum`.

**Cause.** A token covers the deadline once its session has seen the expiry, but a read compared the deadline only with its node's own clocks. A quorum answer can come before those have reached the token.

**Fix.** A read treats every deadline up to its token's clock as possibly passed: in `AsyncRead`, on the fast path and in scans. It then waits until the expiry is confirmed. A token's own region needs nothing, since that node's session clock already counted.

That first applied to every deadline. A token from a shard that leads by an hour then made each read of a key with a shorter TTL wait for a rewrite that never came, and fail (`CorrectedClockExpiryTest`). It now applies only to final deadlines; the session bound already covers the final row.

**Test.** `ExpirySessionTest`. Without the fix, each of seeds 1 to 8 fails within 2 simulated seconds; with it, none does.

**A defect of the workload.** With the fix, the test's runs went on past their first violation, and one filled 26 GB. `ExpiryWorkload` started four chains of reads whenever a read showed another deadline than the previous one. Two replicas that disagreed for a while made that a branching process. Each deadline of a key now gets its chains once.

**Cost.** One comparison for a row with a deadline.
