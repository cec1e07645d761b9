# Bug 185: ten of 60,000 simulation seeds fail (open)

**Found by** `./currant simulate`: 12,000 seeds from 8000000 at e6ff3534, and the next 48,000 at 1ca50436. None was shown on real processes, and no fix was tried. The causes come from traces.

| Seed | Violation | Cause |
| --- | --- | --- |
| 8033065 | An `UNKNOWN` write replaced its session's later one | At W = N, a clock stopped for 32 ms behind a short cut. Likely [bug 118's](bug-118-stopped-clock-at-full-quorum.md) limit for short stops. |
| 8044288 | A read without a token went backwards | A serving read replica imported a snapshot, whose rows bypass `RecentInstalls` ([bug 35](bug-35-reads-without-token.md)). It would have to count all rows as new until the import has ended. |
| 8047875 | A row was on two disks of its new shard, with one lost, at 4 of 4 | The fourth voter was wiped and still recovering, but no longer counted as lost. The checker may be wrong; that is not shown. |
| 8023834 | A move did not complete | Not traced |
| 8026380, 8030714, 8049939 | 1.2 to 2.3% of requests failed | The first was a write whose stamp the peers did not confirm, as in [bug 138](bug-138-slew-fails-contended-writes.md). Not traced further. |
| 8034868 | 4 of 19 requests failed | The first was a backfill after a purge, at a retention of 1 ms. Not traced further. |
| 8050490 | 3.5% of requests failed | The first met a full socket buffer. Not traced further. |
| 8048115 | `ConcurrentModificationException` | The simulation's own: `RequestHandler.scanKey` uses a reader from the loader's thread. |

**Test.** `RecordedScenarioTest.expectedFailureStillShows` has 8030714, 8033065, 8034868, 8044288 and 8047875.
