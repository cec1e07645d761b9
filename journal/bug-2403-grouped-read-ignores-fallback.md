# Bug 2403: a read between two updates ignored `FALLBACK` (fixed in part)

**Found by** a model that compared the docs with the promises of 0.3.0. The fix of [bug 1549](bug-1549-read-ends-update-group.md) had caused it.

**How it showed.** In the simulation, a connection sent an update, a read with `FALLBACK` and another update of one key just before its region was cut off. The updates got `UNKNOWN`, and the read got `UNAVAILABLE` instead of the local row.

**Cause.** The read had joined the updates' group. After `UNKNOWN`, the local row may include the update that *follows* the read, so no such read was repeated.

**Fix.** A group with such a read is ordered after a recent clock of its shard, as by `AFTER`. The read runs again, and counts if its row is no newer than that clock.

**What stays.** A newer row may be the group's own, and returning it would break the connection's order, so the read still fails. A forwarding node takes the clock of its last probe, and has none after an idle second.

**A wrong turn.** The first version read the forwarder's `WriteFence`, which has another thread and another time base. The test of a forwarding node caught that.

| Rejected by reasoning | Why |
|---|---|
| Such a read ends its group, as in 0.3.0 | The catalog guide sends it beside each sale. That backlog reached 30 s without any fault (bug 1662), and no read in it is answered in its `FALLBACK` time either. |
| Read the row before the group is sent | It would close the gap, but adds a read to each group, and a round trip at a forwarding node. |

**Tests.** In `FallbackTest`, the three cases of `readBetweenUpdatesWithAnUnknownOutcomeFallsBack` failed without the fix, and the remainder is an expected failure.
