# Bug 1090: an expired key had the version of a later write

A row with a final deadline and the version `t` is reported missing at [`t + 1`](expiry.md#the-version-of-an-expired-row). That is also the version of a write that the next voter stamps in the same 8 ns tick.
If that write commits after the deadline, one version means both "missing" and a value. `IFVERSION` cannot tell them apart, and a copy that follows a scan ignores the write. The replicas converge, since `t + 1` is never stored.

`ExpiredVersionTest` forces the tie with `AFTER`, and cuts the writer's links until just before the deadline. Both versions were 1800000002353286338.
`IFVERSION` still failed there, but only because the deletion that was in progress rewrote the row first.

| Fix | Outcome |
| --- | --- |
| Reserve the key through `t + 1` | Discards, quorum reads and recovery all assume that a discarded entry lies below a row. Rejected. |
| Report the live row below `t`, and its expiry at `t` | Every carrier of versions would need the conversion. Rejected. |
| Wait for the next voter's lower writes before making a deadline final | Its death would make reads wait at every deadline. Rejected. |
| Give results and writes different ticks | Chosen, `StampZones`. |

Of each 4,096 ns, writes use the first three quarters, which hold a batch of 256 rows, and results the last. A stamp rises by at most one period, which is within the 16 µs that peers reserve. No format changes.
Two results can still be neighbors. The higher one is then a rewrite of the lower, with the same value and deadline.
