# Bug 185: simulation seeds that fail

**Fixed** by [write order without clocks](write-order.md), which removed the unconfirmed stamps and the wait after a clock step. None of the six remaining scenarios failed in 100 run seeds each,
and `RecordedScenarioTest.scenarioKeepsEveryPromise` now has them. The rest of this file is the earlier record.

**Found by** `./currant simulate`: 60,000 seeds from 8000000 at e6ff3534 and 1ca50436, about 15,000 from 9000000 at e6417e89, and 40,000 from 9100000 at e902d1ec.

| Seed | Violation | Cause |
| --- | --- | --- |
| 8033065 | An `UNKNOWN` write replaced a later one | [215](bug-215-short-stop-at-full-quorum.md) |
| 8044288, 9013576 | A read went backwards | [240](bug-240-imported-row-is-not-held.md), [245](bug-245-split-batch-breaks-sessions.md) |
| 9114241 | A stale read | [251](bug-251-stalled-stream-renews-a-promise.md) |
| 8047875, 9001113, 9004296, 9012066 | Too few copies in a move | [201](bug-201-copy-check-before-release.md). The last three were not traced in full; each scenario passes 100 runs. |
| 8023834 | A move did not complete | [200](bug-200-pending-opening-blocks-recovery.md) |
| 8026380, 8030714, 8049939 | Failed requests | [216](bug-216-proofs-of-a-stamp-are-forgotten.md) |
| 8034868 | Failed requests | The checker accepted a refused backfill only once a disk showed the purge, but a voter must refuse from its seal on. It now also accepts a seal in that voter's next log batch, within a second. |
| 8050490 | Failed requests | The simulator dropped TCP requests past 20,000 in a socket buffer. It now drops none. |
| 8048115 | An exception | The simulator's `RequestHandler.scanKey` used a reader from the loader's thread. |
| 9129084 | An acknowledged write lost to an earlier one | Successive suspends behind cuts, as in [126](bug-126-second-suspend.md). Its scenario passes; see [300](bug-300-successive-short-suspends.md). |
| 9011555, 9102879, 9137308 | 1 to 3.5% of requests failed | **Open.** The first two begin with an unconfirmed stamp, as in [138](bug-138-slew-fails-contended-writes.md). In the third, each restart of a voter steps the shard's clock by about 0.8 s, and the [wait after a step](bug-05-unknown-write-order.md) plus a round trip of 235 ms exceeds the deadline. It fails 15 or 16 of about 1,850 requests, so it passes by chance. |

**Test.** `RecordedScenarioTest` has most of the first ten. The open ones are [expected failures](#expected-failures).

## At 0a956824

Of 50,000 seeds from 11000000, none lost a write or gave a wrong answer. Five miss availability, and were not diagnosed:
11004665, 11033714 and 11049589 with unconfirmed stamps, 11007510 with late scans, and 11031041 with writes below a purge bound.

## With the fixes of bugs 340 to 345

11007510 was [bug 341](bug-341-read-waits-for-a-withheld-vote.md), and 11031041 [bug 340](bug-340-purge-passes-a-waiting-write.md). 11033714 and 9137308 passed, for no known reason.
11004665, 11049589, 9011555 and 9102879 failed with unconfirmed stamps. In 11049589 and 9011555, the first counted write was sent within 100 ms before a one-way slow link became fast again. They were not traced further.

Of 4,000 seeds from 12000000, one gave a stale read: [bug 372](bug-372-read-replica-reveals-no-stop.md).

## Expected failures

`RecordedScenarioTest.knownIssueScenarioMissesAvailability` has the six scenarios that still fail, and accepts only the availability violation. Each starts at a run seed that fails.
If a change lets that one pass by chance, it takes the next, up to 100. At b651feeb, each scenario ran with twelve run seeds from its own, and broke no other promise:

| Scenario | Runs that failed | Its own seed | First failed request |
| --- | --- | --- | --- |
| 1796 | 3 | Fails | An unconfirmed stamp |
| 9011555 | 1, before the series was cut short | Passes | An unconfirmed stamp |
| 9102879 | 7 | Passes | An unconfirmed stamp |
| 9137308 | 3 | Fails | A write past its deadline |
| 11033714 | 9 | Fails | An unconfirmed stamp |
| 11049589 | 5 | Fails | An unconfirmed stamp |
| 11004665, not recorded | 0 | Passes | |
