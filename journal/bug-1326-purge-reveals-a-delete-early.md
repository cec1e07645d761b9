# Bug 1326: a purge revealed a delete before it took effect

Fixed. Seed 50009964 at b3d50866 found it, with a retention of 34 ms and a reading region 123 ms away.

**Symptom.** A read without a token found a key missing at the only voter. A later one in the reading region returned its value.

**Cause.** Such a read waits until the version that it returns has taken effect at every copy. The purge had removed the tombstone within the delete's hold, so the read found no version to wait for.
The least retention is 1 s. By reasoning, a real cluster needs a retention near that, and either a longer hold or a delete that commits about a second after its stamp.

**Fix.** A voter confirms the second step of a purge only once no row up to the candidate may be unsettled there.

**Cost** (reasoned). With the default retention, a round waits only after a catch-up or a late commit, for up to two holds and 0.2 s. If the hold exceeds the retention, steady writes can keep rounds from finishing. Seeds with a short retention run fewer purges.

**Test.** `MissingKeyOrderTest`. `PurgeFaultTest` now sweeps a backfill over 1,000 ms instead of 600, since the round ends later.
