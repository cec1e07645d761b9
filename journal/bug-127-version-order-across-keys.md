# A resumed node acknowledged low versions of other keys

Found by the model tester of the clock fixes. After a suspend of 1.3 s, writes of keys that nobody had written meanwhile got versions 1.2 s below earlier acknowledged ones. Nothing was lost.

The [stream's proof](bug-10-stopped-clock-without-clock-option.md) looked only at the write's own key. It now proves nothing once the local shard offset has stepped by 20 ms since the stamp.
After a stop of under 20 ms plus a one-way delay, the order still holds only per key. `ClockKnownIssuesTest` shows that, as an expected failure, with `ack_hold=off`.

Test: `VersionOrderTest.stoppedClockKeepsTheOrderAcrossKeys`. Cost: such writes get `UNKNOWN`.
