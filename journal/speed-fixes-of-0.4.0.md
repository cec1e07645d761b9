# The tail at full size: what was fixed, tried and left

[The table](where-the-time-goes.md) has the measurements. The target of 10 ms is missed, mostly because the bare network misses it.

| Outcome | Bugs |
| --- | --- |
| Fixed | [1682](bug-1682-backfill-confirms-a-lost-row.md), a silent loss; [1644](bug-1644-forced-init-finalizes-upgrade.md); [two delays of the Java client](client-stalls.md) |
| Found and mostly fixed | [1900](bug-1900-stall-collapses-a-shard.md), the collapse of a shard |
| Found and fixed | [1910](bug-1910-fallback-read-waits-for-a-shared-miss.md), which a fix had caused; [1930](bug-1930-forced-init-needs-every-read-replica.md) |
| Improved | [850 and 1401](plain-reads-beside-stalls.md), [1461](bug-1461-rebuild-overloads-its-shard.md), [1462](bug-1462-disk-queue-ignores-deadlines.md) |
| Found and open | [1911](bug-1911-keys-expire-early-after-a-restart.md), a wrong answer; [1901](where-the-time-goes.md#bug-1901-a-starved-client-fails-reads); [1931](bug-1931-slow-reader-slows-a-rebuild.md) and [1932](bug-1932-pipeline-fails-during-a-cache-fill.md), which fixes caused. Only the first has an expected failure. |
| Tried and undone | An idle policy for compactions; a floor of the stream's rate; later hedges on a slow client; a limit on the share of congestion reports |

## Independent tests
Two models tested 70c3a2ea on real processes for about 25 minutes each.

- 3.4 million plain reads and 3.9 million near-cache hits, under pauses, cuts, restarts and mixed releases, had no stale or backward answer. That excludes 113 reads during hidden stops of a clock, which are bug 10.
- Five rebuilds with 25 interruptions held exactly the right rows, and 140,000 backfilled keys raced against updates without a violation.

## Not done
`catch-up.yaml`; ten minutes at full size instead of three; the earlier bugs' scripts; the promise check; a finalization under load with the new due times.
