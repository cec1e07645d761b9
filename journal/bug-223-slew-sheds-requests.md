# Bug 223: a node whose clock slews refused requests that carry `CLOCK` (fixed in part)

**Found by** the model tester of recorded histories.

**How it showed.** While an idle node's clock slewed forward at 83,333 ppm, 90 of 157 reads with `CLOCK` got `BUSY`. Now none of 145 does.

**Cause.** `ClientClockBaseline` took the local clock's gain on the client's over 5 to 10 s for queueing.

**Fix.** For reads, and writes with `BEFORE`, the baseline may rise as fast as a slew, unless the connection had a backlog in the last 5 s.

**What remains.** A write with `CLOCK` and no `BEFORE` is still refused: a slew looks like a growing network delay, and [only its age](abandoned-writes.md#senders-of-clock-alone) keeps a late one from replacing a newer value.
Reads with a 10 ms deadline still fail, since they cross a link during a fast slew.

**Test.** `ClientClockBaselineTest.slewIsNoQueue`. `knownIssueSlewAgesWritesWithoutBefore` is the expected failure.

**Cost.** Reasoned: a queue that grows by under 83 ms per second is not charged to deadlines until it fills a socket read or pauses the connection. No overload benchmark was run.

**Open, without a test.** The model tester of the fix sent one value of 100 kB during a slew. That counts as a backlog, whose deficit then stays: 112 of 115 reads with a deadline of 100 ms failed on that connection.
