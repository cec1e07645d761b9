# Bug 223: a node whose clock slews refused requests that carry `CLOCK`

**Found by** the model tester of recorded histories.

**How it showed.** While an idle node's clock slewed forward at 83,333 ppm, 90 of 157 reads with `CLOCK` got `BUSY`. Now none of 145 does.

**Cause.** `ClientClockBaseline` took the local clock's gain on the client's over 5 to 10 s for queueing.

**First fix.** For reads, and writes with `BEFORE`, the baseline may rise as fast as a slew, unless the connection had a backlog in the last 5 s.
That left writes without `BEFORE` refused. And after one value of 100 kB, which counts as a backlog, 112 of 115 reads with a deadline of 100 ms failed.

**Fix.** The node measures with the [interval clock](interval-clock.md), which NTP does not slew. The allowance stays for a client whose own clock is slewed.
Such a client's writes without `BEFORE` are still refused while its clock runs much slower, since that looks like a growing network delay, and [only its age](abandoned-writes.md#senders-of-clock-alone) keeps a late write from replacing a newer value.
That case is listed with [bug 219](bug-219-leading-wall-clock-refuses-writes.md).

**Tests.** `slewing_node_refuses_writes.py` fails at e6180f52. `ClientClockBaselineTest` covers a client's slew.

**Cost.** Reasoned: a queue that grows by under 83 ms per second is not charged to deadlines until it fills a socket read or pauses the connection. No overload benchmark was run.
