# Bug 1704: a reshard under steady expiry is sometimes slow

**Found by** the model tester of the fixes of expiry. **Open,** and unconfirmed.

**How it showed.** A cluster grew from one shard to two under 200 writes/s of keys that expire. Six nodes saturated three cores.

| Build | Duration of the reshard |
| --- | --- |
| With the fixes of 1520, 1521 and 1548, in 3 of 6 runs | 28, 31 and 39 s |
| The same, in the other three | 8.5 to 12.3 s |
| With [the new design of expiry](expiry-design.md), one run on four cores | 6.1 s for the move |
| 0.3.0, two runs | 10.1 and 10.2 s |

In the slow runs, scans and `CHANGES` failed for over 20 s, because an expiry was not confirmed in time.

**Cause.** Unknown. Two runs of 0.3.0 are too few to show a regression, and it was not repeated on idle cores. Reads of keys that expire in a handoff wait for it ([bug 970](bug-970-overdue-row-waits-for-a-handoff.md)), which may explain the errors, but not the duration.

**Test.** None.
