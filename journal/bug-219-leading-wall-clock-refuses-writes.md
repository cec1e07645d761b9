# Bug 219: a node whose wall clock leads refused writes that carry `CLOCK` (fixed in part)

**Found by** a model tester.

**How it showed.** With a wall clock 30 s ahead, a voter and a read replica replied `UNAVAILABLE` to `CSET ... CLOCK` on a new connection. By reading, that lasts for 5 s per connection, and spares writes with `BEFORE`, which the Java client sends once a voter of the shard has answered its probe.

**Cause.** A connection's first writes are [aged by the node's wall clock](abandoned-writes.md#senders-of-clock-alone), so that a late one replaces no newer value.

**Fix.** The Java client and forwarding nodes now always send `BEFORE`. For other senders, the node deducts the lead that a majority of its shard's voters prove (`VoterWallClocks`). After a step it waits for an echo, since a suspend looks the same until then. That caused [bug 380](bug-380-lagging-majority-admits-late-write.md).

| Rejected by reasoning | Why |
| --- | --- |
| Age the write by the shard's clock | That lags after a suspend, and follows the lower of two wall clocks. Late writes would replace newer ones. |
| Drop the check | The same, without any clock fault |

**What remains.** The refusals stay where no majority contradicts the node: with one or two regions, beside a dead voter of three, or if the client's clock lags.
The node then gets the same input as in a run in which its own clock is right and the write was delayed by the difference. There the write must be refused.
They also occur on a connection that was idle for longer than the lead ([bug 380](bug-380-lagging-majority-admits-late-write.md)), and while NTP slows the client's clock ([bug 223](bug-223-slew-sheds-requests.md)).

**Tried:** without a majority, let the connection's age alone overrule the later of two clocks. That accepts the timely write. But behind a proxy one lagging clock then admits a late write,
and the cases of `VoterWallClocksTest` and `WriteAgeTest` for that failed. It would trade a refusal for a lost write, so it was undone.

**Test.** `WriteAgeTest.oneWrongWallClockChangesNoAge` and `stopOfTheMonotonicClockHidesNoDelay`. `KnownIssuesEndToEndTest` runs `reproductions/leading_wall_clock_refuses_writes.py`, and expects it to fail with `--two-regions`.

**Cost.** Reasoned: one small allocation per status.
