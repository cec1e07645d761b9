# Bug 241: a queued write replaced a later one after its client had closed

**Found by** a model, in a review of [bug 6's](bug-06-abandoned-write.md) remainders. It needs no fault.

**How it showed.** Forty writes of 100 kB waited for a link of 100 Mbit/s. A client behind them timed out after 60 ms, closed, and wrote its key in another region. Its first write won 5 of 5 times, also through a forwarding node.

**Cause.** The node looked at the socket only before it passed a write to its replica or its router. Either could then hold it until the deadline.

**Fix.** The replica asks again at the stamp, and the router before each send. A router also sends `CANCELWRITE` for a write that its target already has.
A short `BEFORE` instead was rejected, since writes are promised to wait for backpressure.

**Cost,** by reasoning. A forwarded write without `BEFORE` has one more option, and a map entry at its target. A router checks at most a million requests per second.

**Test.** `QueuedWriteTest`. `reproductions/queued_write_outlives_its_client.py` loses 0 of 5 writes in both forms.
