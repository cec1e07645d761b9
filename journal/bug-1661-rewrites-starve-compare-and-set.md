# Bug 1661: with a voter down, updates that changed nothing starved `IFVERSION`

**Found by** a model that tested the fix of [bug 1503](bug-1503-unchanged-update-orders-nothing.md), on real processes. That fix had caused it.

**How it showed.** One voter was dead, and eight clients polled a held lock with `SET NX`. A loop of `CGET` and `IFVERSION` got `CONFLICT` 30 of 30 times, although nothing changed the value.

**Cause.** While a voter is silent, each batch that changes nothing stores a rewrite. The version then rises faster than a read and an update take.

**Options.** One rewrite per key and outage would suffice if the dead voter's versions had a bound. For that, its peers would have to stop reserving clocks for it, and tell each other where they stopped. That changes the order of writes, and was not built.

**Fix.** A rewrite stores the version of the last write or update. `IFVERSION` now holds for every version from that one to the current one, since the key had the same value and deadline at all of them.

**What remains.** A missing key still needs its exact version. Its original version may be that of a value which has since expired, and a read of that value must not match. `SET NX` creates a key without a version.

**Cost.** None was measured; the check is one more comparison.

**Tests.** `UnchangedUpdateOrderTest.versionFromBeforeARewriteStillMatches` and `versionFromBeforeAnExpiryDoesNotMatch`.
