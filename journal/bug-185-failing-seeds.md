# Bug 185: ten of 60,000 simulation seeds fail (open)

**Found by** `./currant simulate`: 12,000 seeds from 8000000 at e6ff3534, and the next 48,000 at 1ca50436. None was shown on real processes, and no fix was tried. The causes come from traces.

| Seed | Violation | Cause |
| --- | --- | --- |
| 8033065 | An `UNKNOWN` write replaced its session's later one | At W = N, a clock stopped for 32 ms behind a short cut. Likely [bug 118's](bug-118-stopped-clock-at-full-quorum.md) limit for short stops. |
| 8044288 | A read without a token went backwards | [Bug 240](bug-240-imported-row-is-not-held.md) |
| 8047875 | A row was on two disks of its new shard, with one lost, at 4 of 4 | The fourth voter was wiped and still recovering, but no longer counted as lost. The checker may be wrong; that is not shown. |
| 8023834 | A move did not complete | Not traced |
| 8026380, 8030714, 8049939 | 1.2 to 2.3% of requests failed | The first was a write whose stamp the peers did not confirm, as in [bug 138](bug-138-slew-fails-contended-writes.md). Not traced further. |
| 8034868 | 4 of 19 requests failed | The checker's. It accepted a refused backfill only once a disk showed the purge, but a voter must refuse from its seal on. It now also accepts a seal in that voter's next log batch. |
| 8050490 | 3.5% of requests failed | The simulator's. A slow link released over 30,000 TCP requests at once, and the socket buffer dropped those past 20,000. It now drops none. |
| 8048115 | `ConcurrentModificationException` | The simulator's. `RequestHandler.scanKey` used a reader from the loader's thread. |

**Test.** `RecordedScenarioTest.expectedFailureStillShows` has 8030714, 8033065, 8034868, 8044288 and 8047875.
