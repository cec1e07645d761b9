# Bug 2301: with four regions, a scan omitted keys that never expired

**Found by** a model that checked a record of requests, on real processes. [The fix of 1548](bug-1548-expired-key-blocks-backup.md) caused it.

**How it showed.** At W = 3 of 4, voter a reached only b, whose disk was slow. `PERSIST` succeeded at c. For up to 700 ms after the former deadline, `SCAN` at a succeeded without the key.

**Cause.** A voter without a write quorum expired overdue rows by the clock alone. But one peer still proves its reads there, while the other three voters commit a renewal.

**Fix.** It does so only at W = N, where every renewal needs its own grant.

**Test.** `ExpiredRowPageTest.scanOutsideAWriteQuorumOmitsNoRenewedKey` fails without it.

**Cost.** At 3 of 4 or 4 of 5, an expired key fails the scans and backups of a shard that has no write quorum, as it fails a read. The voter cannot tell dead peers from cut links. `knownIssueExpiredKeyFailsScansOfTwoOfFourVoters` shows that.
