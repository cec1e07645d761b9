# Exemptions in the simulation that hid clock bugs

Found by the model review of weakened tests.

| exemption | hid | now |
| --- | --- | --- |
| A write that got `UNKNOWN` left its session, unless it had bounds. | [Bug 5](bug-05-unknown-write-order.md) | Only outside the timing assumption. A client learns of a replica's end 4 ms after it. |
| A stopped clock without `CLOCK` turned off every check that rests on timing. | [Bug 10](bug-10-stopped-clock-without-clock-option.md) | Version order is checked. So is staleness, except for reads sent before the stopped node has handled a fresh packet, within two seconds, and in seeds with near caches, whose clocks then stop too. |
| No client's clock stopped or slewed in a seed that stops a node's. | Bug 10 | Only where staleness is checked, which assumes it. |
| Connections were replaced 100 times more rarely under high load. | New connections' first reads | Half of those seeds have the usual rate. The others run twice, once at each rate. |

What stays unchecked is what docs/guarantees.md excludes, and bug 10's script shows it. With the check from the first fresh packet, 300 seeds that stop a clock without `CLOCK` passed, as did 24 second runs at high load.

The simulation has no forwarding, so `StoppedClockForwardingTest` covers [bug 9](bug-09-forwarded-clock.md).

15% of the seeds with three or more voters also draw one of the testers' clock faults (`TargetedPatterns.addClockPattern`). With such a pattern in every seed, 2 of 1,500 failed for availability,
which led to the third proof of bug 10. After that, 3,000 passed.

Another 15% of the seeds with two or more voters draw a sequence (`addClockSequence`): up to three equal suspends of voters, read replicas or whole regions, with or without the loss of their packets;
or a start with a wrong wall clock, a slew, a step back and a restart. These seeds also scan by quorum, and rewrite a key in another region at once after `UNKNOWN`. 30% of the seeds without a catalog send reads without a token, which found [bug 181](bug-181-purge-restarts-held-read.md).
