# Bug 1548: one expired key failed the backup of a shard without a write quorum

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** At W = N, one voter was dead, and a key's deadline passed. The survivor answered all other reads, but each scan got `DEADLINE`, and `backup` failed after 60 s.

**Cause.** A scan reads each overdue row through the gate. That confirms the expiry with W voters.

**Fix.** At W = N, a voter that reaches fewer than W voters, and holds no reservation that may extend a deadline, knows of no update that could extend a deadline (`Replica.isRenewalImpossible`). Its scans and its feed then treat a row past its deadline as expired. A read of the key itself still gets `DEADLINE`.
That must hold both before and after the page's rows are read, since a renewal that ends in between leaves them outdated. A tester found that by reading, and it has no test.

Returning the row with its past deadline was the other option. A restore drops such a row, so the backup would be the same, but the Java client's scans would return expired values, and `SCAN` would still fail.

The first fix left out the feed, which had just begun to read overdue rows too, so one expired key stopped it (bug 1701, found by a model that checked the fixes). The feed now returns its backlog. No pass is caught up until the tombstones are written.

**What stays.** Such a scan is not ordered with later reads: if most wall clocks step back before the quorum returns, the omitted key can be read again (`knownIssueOmittedKeyReturnsAfterTheWallClocksStepBack`). Only a quorum could record the expiry for all voters, so the alternative is to fail the backup.
At 3 of 4 or 4 of 5 voters, the scan [must fail instead](bug-2301-scan-omits-renewed-key.md).

**Test.** `ExpiredRowPageTest`.

## A write in flight

**Open.** If keys keep expiring when the quorum is lost, scans still get `DEADLINE`: in four of the six pairs of a dead and a scanning voter, at W = N = 3 in virtual time.
The first guess was that the sweeper's reservations count as renewals. But the error comes from the gate, and plain writes in place of the expiries fail all six pairs.

A survivor has voted for an entry and lacks the dead voter's vote. That voter may have had all votes and returned the row, or may never have got it. So neither row is a certain answer, and no fix exists for a client's write.
A tombstone of an expired row changes only the key's version, so a scan could disregard it. That was not built: it needs a second kind of pending entry in the gate, and helps only a shard without any other write in flight.
`knownIssueEntryInFlightFailsScansWithoutAWriteQuorum` shows both cases.
