# Bug 1548: one expired key failed the backup of a shard without a write quorum

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** At W = N, one voter was dead, and a key's deadline passed. The survivor answered all other reads, but each scan got `DEADLINE`, and `backup` failed after 60 s.

**Cause.** A scan reads each overdue row through the gate. That confirms the expiry with W voters.

**Fix.** A voter that reaches fewer than W voters, and holds no reservation, knows of no update that could extend a deadline (`Replica.isRenewalImpossible`). Its scans then treat a row past its deadline as expired. A read of the key itself still gets `DEADLINE`.

Returning the row with its past deadline was the other option. A restore drops such a row, so the backup would be the same, but the Java client's scans would return expired values, and `SCAN` would still fail.

**What stays**, by reading. Such a scan is not ordered with later reads: if most wall clocks step back before the quorum returns, the omitted key can be read again.
At 3 of 4 or 4 of 5 voters, a renewal with an unknown outcome may be reserved only at other voters.

**Test.** `ExpiredRowPageTest.scanOmitsAnExpiredKeyOfAShardWithoutAWriteQuorum`.
