# The first fixes of 0.4.0

What was fixed, found and left after `94ced6fb`. Each bug has its own file, and [the known issues](../docs/known-issues.md) list the open ones. All testers were models.

## Fixed

| Area | Bugs |
| --- | --- |
| Lost or reordered writes | 1501 to 1509, 1601, 381, 109, 1642, 1643, two runs of one import, a marker that outlived a moved disk |
| Wrong answers | 1520 to 1524, 1620, 1640, 1641, expired keys at a handoff and in the Java client |
| Crashes and stalls | 1541 to 1544, 1547, 1548, 1584; the exits of 1540 |
| Security | 1560 to 1562 |
| Others | 82, 1361, 1580 to 1583, 1585, 1720, 1733 |
| In part | 903 and 1545 (not while a shard's time is off its wall clocks), 1546, 1549, 1461, 1462, 6 |
| Tried and undone | 401 |

## What the testers found

Three testers searched release 0.3.0 for about an hour, and found seven bugs: 1601, 1620 and 1640 to 1644. 1644 was [fixed later](bug-1644-forced-init-finalizes-upgrade.md).
Five more attacked the fixes, for about half an hour each. **The fixes had caused ten new bugs,** and the simulation showed an eleventh:

| Bug | Caused by the fix of | State |
| --- | --- | --- |
| 1660, 1661 | 1503 | Fixed, with narrow remainders |
| 1680, 1681 | 1509 | Fixed |
| 1682 | 1506 | [Fixed later](bug-1682-backfill-confirms-a-lost-row.md) |
| 1683 | 1508 | Fixed |
| 1700, 1703 | 1461, 1462 | Fixed, at the cost of much of those fixes' gain |
| 1701 | 1521 | Fixed |
| 1750 | The new expiry | Fixed |
| A session that went backwards, in seed 2063 | 1561 | Fixed |

They also found 1662, 1663, 1684 and 1751, and the lead 1704. No tester has attacked the fixes in this table.

## Promises whose wording changed

| Promise | Change | Why |
| --- | --- | --- |
| `IFVERSION` applies only at that version | Also if the version has risen without a change of the value | [1661](bug-1661-rewrites-starve-compare-and-set.md) |
| A rerun of an import replaces no later write | It replaces updates that built on the value from before the row | [1501](bug-1501-import-takes-update-for-a-write.md) |
| A changes cursor survives lost disks | It expires whenever the shard may have lost writes | [1641](bug-1641-cursor-outlives-lost-writes.md) |
| `cluster_state` is `fail` while a shard is ready nowhere | Not while a write quorum serves | ioredis reached no shard while one was degraded |

## Measurements

`./currant bench scenarios/sale.yaml --client C --keys 200000 --duration-s 30` ran on an otherwise idle machine with 32 vCPUs, alternating the builds. The figure is the read p99 of the worst region and 10 s, in ms.

| Client | 0.3.0 | `88379f09`, which lacks the new expiry |
| --- | --- | --- |
| `java` | 8.77, 2.05, 1.71 | 2.88, 1.67, 1.85 |
| `shared` | **11.9**, 5.95, 5.95 | 6.08, 5.98, 5.79 |

The first run of each build waited for the host's CPUs, 0.3.0's four times as long. The runs show no cost, and no gain.

`scenarios/checkout.yaml` with 200,000 keys for 20 s ran in the same way at `36c4b728`, which has the new expiry. The far region's update p50 was 209 to 211 ms against 210 to 211, and the worst read p99 1.2 to 2.2 ms against 1.3 to 1.9. So short a run sells out in neither build, and does not time updates that change nothing.

`scenarios/rolling-upgrade.yaml` ran once at `50cd6422`, on 12 cores with 30,000 reads/s: from 0.3.0, back, forward again, and finalized. All promises held over 10.5 million reads, and no read failed. One limit was missed: the faulty node's keys took 45.8 ms against 45.

3,800 seeds ran on five intermediate commits, and seven failed. Three were an import's check after an erasure, one the session above, and one a lost reservation; those are fixed. Seeds 224 (updates with `UNKNOWN`) and 3395 (an import during a finalization from level 1) are open.

## Tests that depend on their course

A scripted test has one seed, and any change of the packets gives it another course. Three variants of the same code failed different tests:

| Variant | Failed |
| --- | --- |
| The new expiry, which put a record at the head of every stream | `SlowClientTest` (a read of 173 ms after the client's stall, [traced later](bug-1901-starved-client-fails-reads.md#a-starved-io-thread)), `DueTimeTest`, and the set-ups of `OldSlotMapVoteTest` and `RestartedVoterGateTest` |
| Without that record while the bound is 0 | `FlashSaleUpdateTest.cutLinkFailsNoUpdate`: updates got `UNKNOWN another sequencer has reserved the key` |
| Also without promises until a shard has a deadline | `SlowNodeTest`, through the attempt at [bug 401](bug-401-map-reload-reorders-writes.md); one case of the new `UpdateOverloadTest`; one limit of `SlotMoveTest` |

The last variant stays, since it saves a shard without deadlines the promises' cost, and that attempt was undone. That case of `UpdateOverloadTest` became an expected failure of the open bug 1546, and that limit one of [bug 1806](bug-1806-slow-batch-in-a-handoff.md). No other test was changed. **But the first two rows were avoided, not explained,** and each may be a real fault that needs no expiry. Run those tests with many seeds. The second row was [bug 2422](bug-2422-cut-link-gives-updates-unknown.md).
A shard's first deadlines now use the first design for at least one `max_hold_ms`, and after a move until the index has them, so bugs 903 and 1545 can recur there. No test and no tester covers that start by itself.

## Not done

- The whole of 1461 did not reproduce on one machine. With the final build, the donor's read p99 in a capped rebuild was 2.4 s, where the first fix had 14 to 32 ms and 0.3.0 had 9.8 s. Trace that before a run at full size.
- No run on separate machines, on two cores, of the promise check or of all planted bugs. The pattern of the planted bug `past-14-purged-key-counts-as-unwritten` matches twice.
- No attempt at 1563, 581, 585, 584, 722, 380, 394, 38, 1301, 1302, or the remainder of 724.
