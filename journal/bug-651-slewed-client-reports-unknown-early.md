# Bug 651: a client with a slewed clock reported `UNKNOWN` too early

**Found by** the check `UNKNOWN_WRITE_ORDER`, in one of the first 1,000 seeds with the real Java client.

**How it showed.** A write stalled on its way, and its connection was reset. The client reported `UNKNOWN` after 462 ms, and another process then wrote the key. The first write arrived after 487 ms, was stamped, and replaced the second.

**Cause.** The write's `BEFORE` lay 500 ms ahead, and the client measured those with `System.nanoTime`. NTP was running that clock a twelfth fast. `WriteFence` allowed only for drift. Nodes read an unslewed clock, but Java 17 has no access to one.

| Option | Effect, by calculation |
| --- | --- |
| Lower `BEFORE` by a twelfth of the time since the clock sample | An idle client's sample is up to 1 s old, so its writes with a deadline under 90 ms would be refused. After a failover among hundreds of shards it is up to 10 s old, and default writes would be refused too. |
| Keep `BEFORE`, and report later by that much (chosen) | No write is refused. |

**Fix.** `WriteFence` keeps a second estimate of the shard's clock, which assumes the fastest slew. The client takes a write's expiry from it.

**Cost.** `UNKNOWN` comes later by an eleventh of the time from the clock sample to the expiry. With the default deadline and a lost connection, that is 45 to 140 ms, and still within the deadline.
A write whose expiry is its deadline, because that is at most 250 ms or its slot is moving, gets `UNKNOWN` that much after the deadline. Other results are not delayed.

**Test.** `WriteOrderTest.lostWriteIsReportedOnlyAfterItsExpiryOnAClockThatRunsATwelfthFast` fails without the fix.
