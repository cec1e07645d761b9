# Exemptions in the simulation that hid clock bugs

Found by the model review of weakened tests.

| exemption | hid | now |
| --- | --- | --- |
| A write that got `UNKNOWN` left its session, unless it had bounds. | [Bug 5](bug-05-unknown-write-order.md) | Only outside the timing assumption. A client learns of a replica's end 4 ms after it. |
| A stopped clock without `CLOCK` turned off every check that rests on timing. | [Bug 10](bug-10-stopped-clock-without-clock-option.md) | Version order is checked. Staleness still is not, since it has no fix. |
| No client's clock stopped or slewed in a seed that stops a node's. | Bug 10 | Only where staleness is checked, which assumes it. |
| Connections were replaced 100 times more rarely under high load. | New connections' first reads | In half of those seeds. |

The simulation has no forwarding, so `StoppedClockForwardingTest` covers [bug 9](bug-09-forwarded-clock.md).

15% of the seeds with three or more voters also draw one of the testers' clock faults (`TargetedPatterns.addClockPattern`). With such a pattern in every seed, 2 of 1,500 failed for availability,
which led to the third proof of bug 10. After that, 3,000 passed.

## Seed 46014748
It has passed since the protocol changed, by chance. `ReadReplicaBurstTest` keeps its scenario. With other random delays, that fails in 3 of 600 runs at 9bc03b84, and still fails now and then:
`-Dtest=ReadReplicaBurstTest -Dburst.runCount=1000`. It is open, and no answer is wrong.
