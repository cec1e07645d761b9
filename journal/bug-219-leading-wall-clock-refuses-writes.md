# Bug 219: a node whose wall clock leads refused writes that carry `CLOCK` (fixed in part)

**Found by** a model tester.

**How it showed.** With a wall clock 30 s ahead, a voter and a read replica replied `UNAVAILABLE` to `CSET ... CLOCK` on a new connection. By reading, that lasts for 5 s per connection, and spares writes with `BEFORE`, which the Java client sends once a voter of the shard has answered its probe.

**Cause.** A connection's first writes are [aged by the node's wall clock](abandoned-writes.md#senders-of-clock-alone), so that a late one replaces no newer value.

**Fix.** The node deducts the lead that a majority of its shard's voters prove (`WallClockLead`). After a step it waits for an echo, since a suspend looks the same until then. That caused [bug 380](bug-380-lagging-majority-admits-late-write.md).

| Rejected by reasoning | Why |
| --- | --- |
| Age the write by the shard's clock | That lags after a suspend, and follows the lower of two wall clocks. Late writes would replace newer ones. |
| Drop the check | The same, without any clock fault |

**What remains.** The refusals stay where no majority contradicts the node: with one or two regions, beside a dead voter of three, or if the client's clock lags.
The node then gets the same input as in a run in which its own clock is right and the write was delayed by the difference. There the write must be refused. A node that is not serving deducts nothing either.

**Test.** `VersionClockTest.onlyAWallClockThatAMajorityContradictsHasALead` and `suspendWithARunningWallClockIsNoLead`. `KnownIssuesEndToEndTest` runs `reproductions/leading_wall_clock_refuses_writes.py`, and expects it to fail with `--two-regions`.

**Cost.** Reasoned: a pass over the peers per status.
