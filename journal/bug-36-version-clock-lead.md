# Versions ran ahead of the true time

Found by the model tester for the gate and clocks, with four scripts. A lead shrank by only 100 ppm, and meanwhile the shard's tokens delayed reads in other shards.
After a lead of 1,240 s, a tombstone was purged after 23 of 300 s.

| trigger | lead | cause | fix |
| --- | --- | --- | --- |
| A 10 s suspend beside a one-way cut | 1,240 s | A replica followed a peer by an outdated estimate of its clock, and the error went around the three nodes again and again. | It follows the time at which each packet was sent. An estimate is used only while the shard leads the wall clocks, and never on top of another. |
| Skewed wall clocks on asymmetric links | Up to 1.3 s per second, in the simulation | The same cycle, with wrong midpoints. Seeds outside the timing assumption showed it once [stamps were verified](bug-10-stopped-clock-without-clock-option.md). | The same |
| One `EIO`, or any restart within a second | 0.8 s | A replica resumes 1 s past its last flush. | The node waits until that second has passed since its last replica ended, or since its process started. |
| NTP slews one clock forward | 1 s | The shard follows its fastest monotonic clock. | NTP does not slew the [interval clock](interval-clock.md). |
| A restart with a wall clock 200 ms ahead | 0.2 s | The local wall clock was preferred within a round trip, and an unmeasured one counted as 250 ms. | An unmeasured one counts as 0. The start-up step is repeated once the links are measured. |

Without any estimate, followers of a leading shard lagged by a one-way delay, and their writes [waited for that](bug-05-unknown-write-order.md). On 400 ms round trips, 204 writes of a scripted run missed their deadline.

A faster slew back would have repaired every lead, and was not built: clients extrapolate the shard's clock for `BEFORE`, and rely on its rate. Capping what a replica
follows would break version order.

A step can still be legitimate, as when slots arrive from a shard that leads. So the retention is measured with the lowest shard offset of the last retention period.

## A wall clock that leads by less than the one-way delay
A replica preferred its own wall clock while the packets allowed it, so a lead of 25 ms on a 62 ms round trip moved the versions by as much.

At first a replica aimed at the lowest time that the majority's packets prove. The far node's clock then lagged by 31 ms instead, and write p50 beside read replicas
rose to 106 and 112 ms in two scripted runs, against a limit of 90, because votes waited for that clock. It was undone.

No vote waits for a clock any more. A replica now converts its peers' wall clocks with the lower bound of the measured offset, and prefers its own only within twice `clock_error_ms` of the majority's time.
By reasoning, that bounds the lead under the timing assumption, and a node whose incoming links are all the slower direction lags by half of the asymmetry.
`VersionClockTest.wallClockThatIsSlightlyAheadMovesNoVersion` inverts the expected failure of e6180f52.

## What remains
- A majority of wrong wall clocks moves the shard. If all voters then restart, they take that step for downtime, and [can purge early](bug-139-step-and-restart-end-retention.md).

## Tests
`VersionClockTest` and `ReopeningClockTest`

## Cost
Reasoned: a reopening takes at least 1 s, during which the node forwards. A status is 8 bytes longer.
