# Bug 278: `DBSIZE` went backwards between copies

**Found by** a model tester, by reading, and then shown on real processes.

**How it showed.** Keys were only added, and region c had 20% loss. The voter's count was below the read replica's preceding one in 33 of 653 pairs, and below region b's in 517 of 668.

**Cause.** A read replica counts after a quorum round trip while the voter's handback fence is open. Unlike a scan, the count did not wait until its rows were [settled](bug-35-reads-without-token.md).

**Fix.** It waits. A plain `DBSIZE` at a read replica also does with `hold_tokenless_reads=false`. The same run then went backwards in none of 342 and 144 pairs.

**Test.** `TokenlessCommandTest.newKeyIsCountedOnlyAfterTheHold`.

**Cost.** By reasoning, `DBSIZE` takes one hold longer while its shard is written.
