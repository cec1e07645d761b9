# Bug 903: a renewal shortly before the deadline loses the key

**Fixed** by [a new design](expiry-design.md), except while a shard's time is not the Unix time. The rest of this page describes release 0.3.0.

The sequencer makes a deadline [final](expiry.md) 90 ms plus three of the longest round trips early. An update on that row waits for the deadline, and then finds the key missing.
That is linearizable, and follows the design. But a lock or cart that is renewed within its TTL can expire.

With the default links, `PERSIST` at the sequencer returned 1 at 300 ms or more before the deadline, and 0 at 200, 150 and 100 ms.
With one region at round trips of 400 ms, the formula gives 1.3 s. A `PERSIST` with 863 ms left got `UNKNOWN`.

The script is [renewal_before_deadline_loses_key.py](../testing/reproductions/renewal_before_deadline_loses_key.py).

## Why it stayed open

All by reasoning. A copy may report an expiry alone only if no update can still extend the deadline, and learning that takes a round trip between regions. So either updates stop early, or reads wait at the deadline.

| Option | Verdict |
|---|---|
| Apply an update to a final row while time remains | If its result commits late, a read has reported "missing" and the key returns. Unsafe. |
| The same, but voters refuse a result whose vote would mature after the deadline | Safe, but a new voting rule behind the feature level. The window would still be about one update's latency. |
| Finalize only keys that are being read | Locks that nobody reads could be renewed to the end. But the first read after any other deadline would wait 140 to 200 ms, and stall the reads behind it. |
