# Bug 35: reads without a token go backwards (open)

**Found by** the developers, and shown on real processes by a model tester.

**How it showed.** A client alternates between two regions, or between two copies after `READONLY`, and passes no token. 14,108 of 60,576 reads went backwards at 9bc03b84.

**Cause.** A committed write is visible at `b` after one a-b round trip. `c` may return the older row until the write can have been acknowledged. Neither read is stale, but a client that sees both goes backwards.

**Fix.** None. No code was tried yet.

**What is impossible.** Without a token, `c` cannot tell this client from a new one. So once any copy has returned a version, no copy may return an older one to anybody.
If `b` answers as soon as it has the write, `c` has not heard of it for another 29 ms, so every read at `c` would have to ask a peer. Otherwise `b` must withhold the new row, or wait, until every copy is bound to know it.
Reads at a confidence below 1 are allowed to miss even an acknowledged write, so they could still go backwards.

**Left to try.** Return a row only once its write has matured, and make reads wait for an entry whose maturity lies within the clock error. A key with 5,000 writes/s always has such an entry, so its reads would wait for about twice `clock_error_ms`.
Quorum reads and early acknowledgements at N votes would have to wait for the maturity too. That changes the gate, leases and sessions at once, and needs two versions of a row in the cache.

**Test.** `reproductions/reads_without_token_go_backwards.py`, as an expected failure.

**Cost.** None so far.
