# Stale reads when a slew began at a stall

**Fixed** by the [interval clock](interval-clock.md), which NTP does not slew. The deductions described below were the earlier attempts, and are deleted.
`HiddenClockFaultTest.oppositeSlewsBehindAGrowingDelayGiveNoStaleRead` is the case that they left open; it fails at e6180f52.

Known from [the clock journal](clocks-and-versions.md#ntp-slews-the-monotonic-clock), and shown on real processes by a model tester. NTP slewed b0 by 83,333 ppm while a-c was cut
and b-c stalled: 7 of 20 stalls had stale reads at confidence 1.

## Cause
A promise ends at a time on its sender's clock. Packets show a slew only up to their sending, and the promise reaches about 42 ms beyond that, so it could end 3 ms early.

## First attempt: deduct the unseen slew
`Peer.convertPromiseEnd` deducts the most that the peer's clock can gain after its newest packet was sent, and the most that the local clock can lose after that arrived.
Watermarks, leases and a read replica's firm times all use it. The hold grows by as much, so reads stay local.

| option | verdict |
| --- | --- |
| Assume a higher drift | Would hide stopped clocks. Not built. |
| `CLOCK_MONOTONIC_RAW` | Needs a native call per read of the clock, on Linux only. Not built. |
| Let the coordinator check its clock against its nearest peer | Fails if both slew. Not built. |
| Charge a twelfth at each end | Write p50 beside read replicas reached 92.1 ms in the simulation, against a limit of 90. |
| **The same, less what the clock error already covers** | A symmetric link needs only half of `clock_error_ms`, and wall clocks that agree limit the slew. 91.1 ms. |

Three margins paid for the rest. A coordinator's firm time counted one heartbeat twice. While a voter is down, leases add 5 instead of 6 ms to the hold. And a read replica,
which has no votes to time, no longer shortens its leases for its own fast clock.

## A slew behind a growing delay
A slew also hides behind a delay that grows just as fast, until the peer's report shows it: after a round trip and up to 100 ms.
In the simulation, b slews by 83,333 ppm, the delay between b and c grows as fast in both directions, and a-c is cut. Of 300 reads at confidence 1 that directly followed an acknowledgement, 143 were stale.
Either fault alone gives none. It was not tried on real processes.

The echo samples fall before the report does. `PeerClock.computeHiddenRiseNanos` now shortens promises by that fall, as far as slews explain it. Holds are unchanged.

## What those attempts left open
The table has the stale reads of 600 at a voter, in the worst of four simulated runs per cell. The delay grows as fast as the clocks drift apart.

| slewing clock | 62 ms round trip, before | after | 200 ms round trip, before | after |
| --- | --- | --- | --- | --- |
| The peer's | 125 | 0 | 135 | 0 |
| The reader's | 199 | 0 | 257 | 46 |
| Both, in opposite directions | 204 | 135 | 332 | 283 |

Two further fixes were built and run in the simulation. Each missed a limit of an existing test, and neither was kept.

| attempt | stale reads | missed limit |
| --- | --- | --- |
| Also charge voters the larger of the peer's unseen gain and a twelfth of the round trip | At voters, only with two opposite slews | Write p50 beside read replicas was 90.3 ms against 90. |
| Charge voters the sum of both | None at voters | `TrafficScenarioTest`'s burst at a stall met no stale estimate, and leases were 4.9 ms against 5. |

## Test
`ClockSlewTest.slewThatNoPacketShowsGivesNoStaleRead`. The tester's script has 0 stale reads of 62,479, and 0 of 63,094 on a 200 ms link.
`HiddenClockFaultTest.slewBehindAGrowingDelayGivesNoStaleRead` covers the growing delay.

The charge for a growing delay failed two lower limits that show that a scenario has an effect. Both depended on the seed, also without it, and were replaced.

| test | seeds that missed the limit, without and with the charge | replacement |
| --- | --- | --- |
| `TrafficScenarioTest.suddenFollowersStopEstimatesWithinTheBudget` | 3 and 4 of 12 | The same lower limit in a majority of 12 seeds instead of 3, and the upper limit in all |
| `ScriptedFaultTest.slowDiskRefusesWritesThatWouldMissTheirDeadline` | 12 and 14 of 24 | The same run must show a refusal. A second run, with a partition, must show a timeout. Both have the upper limit. |

## Cost
Measured once in the simulated sale (`simulate-traffic --scenario sale`): write p50 rose from 54.4 to 57.0 ms, and with a dead voter from 78.3 to 80.0 ms. The share of slow reads stayed at 0.00%.
The charge for a growing delay can end promises earlier while a link slows. Its effect on latency was not measured beyond the limits of the tests.
