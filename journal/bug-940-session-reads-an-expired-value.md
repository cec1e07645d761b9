# Bug 940: a session reads a value after its expiry (open)

**Found by** seeds 20270119 and 20270537 at 34eec040, 2 of 879. Both have W = N = 2, asymmetric links and wall clocks far apart, so they are outside the timing assumption. The session promise must hold there too.

**How it showed.** In the first seed, node 1 told a session that a key had expired. 0.2 ms later, node 0 returned the value to the same session, by the path `quorum`.

**Likely cause,** from reading. A token covers the deadline once its session has seen the expiry, but `AsyncRead` compares the deadline only with its node's own clocks. A quorum answer can come before those have reached the token. Whether three voters can show this is unknown.

**Untried fix.** Raise the read's `startClock` to its token's clock.
