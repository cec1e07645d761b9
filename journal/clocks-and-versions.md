# Clocks and version order

## Problem
Three things need time: converting a peer's `safe_until` and a vote's maturity to the local clock, giving a later write
the higher version, and noticing a clock that stood still. The only assumption allowed is that wall clocks agree or links
are symmetric.

## Offsets
All of these were worked through on paper before any code; only the last was built.

| option | why not |
| --- | --- |
| No offsets: promises relative to an echoed timestamp | Needs no assumption, but the hold becomes a full round trip, which is just W=3. |
| Best sample ever, decayed by drift | Right while a link slows, but after a stop shorter than the round trip one bound moves and the other stays, so the midpoint is wrong until the decay catches up. |
| Short windows only | When a link slows, the two directions' windows expire at different times, and the midpoint is wrong by half the change for a moment. |
| Either of those with an epoch that both ends reset on a rise | The first sample after a reset is often slow, the next one rises, and under jitter the two ends reset each other without end. |
| **Short windows, adopted only after they were stable for a round trip** | The true offset is constant, so the last adopted value serves while delays change. A rise against the adopted bound voids it. No epochs. |

A rise cannot be told from a link that became faster, so restoring a slow link costs the two ends a new measurement, and
quorum reads meanwhile. That is time, not an answer. A rise of up to 8 ms voids nothing, since real links vary by that much
([measurements](separate-machines.md#why-the-sale-had-runs-at-70-ms)). Since [bug 1113](bug-1113-faster-link-stops-local-reads.md), one exchange of packets replaces that new measurement.

## Version order
The first idea was to stamp wall time and delay the acknowledgement by twice the clock error. A wall clock that steps 10 s
ahead breaks it: the next coordinator has not heard of the step yet, and stamps lower. So versions follow a shard time that
only slews, and order is a promise of the voters, like the hold: a vote for version v does not count before the voter's
announced shard time reaches v. A coordinator stamps above N-W announced times. With good clocks that costs about 4 ms,
inside the vote's travel time.

## Tokens that move no clock
"Stamp above the token" would let a forged token push a shard's clock to the year 2262. Signing tokens would stop clients
from merging them. Waiting for the clock to pass the token would block a healthy shard for as long as another is skewed.
Instead, a token that is ahead makes the write do one round trip to N-W peers first, which by causality lifts the clock over
everything saved. The token is only ever compared, so it needs no signature. The same round trip serves a node with no
offsets, and a client whose clock says that the node lost time.

## One wrong wall clock
When a whole shard started, the first replica to vote adopted its own wall clock, and the others followed. An hour's lead took 417 days
to slew back, and meanwhile the shard's tokens sent their sessions' reads to a quorum in every other shard. The seeds had skews of up to
100 s and passed, since no answer is wrong: they run one shard, and nothing compared a version with the true time.

`WrongWallClockTest` does, and showed two more cases. A clock that was behind left the shard behind by its downtime (4.2 s). And in a
running shard, a replica slewed toward its own wrong clock and pulled the others along: 100 ms in 200 s, or 43 s a day.

| option | verdict |
| --- | --- |
| Never adopt a wall clock after the first start | Every outage would leave the shard behind, and the others' tokens ahead of it. Not built. |
| Step to the majority's time at any moment | A bad NTP server that steps all clocks for a second would do lasting harm. Not built. |
| **Slew toward the latest time that a majority has reached; step to it only from the start until a majority agrees within 1 s** | All ten cases are within 50 ms of the true time; six failed before. |

With two clocks, at N = 2 or beside a dead node, that is the lower one. Behind is the safe side, since the step follows once the clock is
repaired or the third node returns. At N = 1 nothing can tell a wrong clock from a long outage, so it is adopted. That delays no request,
because a token then has no other region's entry. A token from a shard that is ahead all the same, as after two wrong clocks, still moves
no clock elsewhere.

## NTP slews the monotonic clock
An audit against `clock_gettime(2)` found the assumption of 100 ppm false on an ordinary host. `System.nanoTime` is `CLOCK_MONOTONIC`,
whose rate NTP changes. Debian's chrony steps only in its first three updates, and afterwards slews by up to 83,333 ppm. Wall clocks
that agree cover that, since both clocks slew together. But the runbook's own case, repairing a skew, does not: at some thousand ppm no
measurement is stable, so the old one stays, and the tolerated rise of 8 ms went uncharged.

The simulation got a slew fault. With round trips of 12/70/62 ms, confidence 1, no `CLOCK` option and a cut of 25 ms every 130 ms,
12 of 576 runs (2,000 to 83,333 ppm, each node, both signs, `always` and `off`, 8 seeds) had stale reads, 2 of them under `always`.
In a smaller set with `CLOCK`, none did.

| option | verdict |
| --- | --- |
| Void the offset at 2 ms again | Brings back the quorum reads that the 8 ms removed. Not built. |
| `CLOCK_MONOTONIC_RAW` | An undisciplined oscillator can be off by over 100 ppm for good, against clients' clocks and the wall clock too. Not built. |
| Tell operators to set `maxslewrate` | Leaves the default unsafe. |
| **Add the highest rise since the adoption, less half of `clock_error`, to the offset's upper bound** | 0 of the same 576 runs. It also covers a stop of under 8 ms from the first packet on. |

A link that really became faster by r costs at most r - 1 ms of waiting until the next measurement, and nothing for the packets that are
themselves faster. That cost was not measured on separate machines. What the clock slews between a peer's last packet and the end of
its promise is still covered only by `clock_error`: at 83,333 ppm that is 4 ms in 45, during the 100 ms before the offset is voided. No seed has shown it.

## A slew behind a backlog

Three of about 90,000 seeds at 3e3699f gave stale reads at confidence 1, all with a slewed clock. All three passed with a fix for short links that had just landed, which proved nothing: any change moves a seed.
Two were read replicas on such links. The third, seed 7509720, was a voter, with an error of 56 ms. It had been frozen while a peer's clock gained 61 ms, and then worked off a backlog that
made every packet at least 55 ms late. No sample rose by more than the tolerated 6 ms, so it kept the old offset. The code of 72d2396 has the same hole.

The peer's report had fallen by the whole 61 ms, but that counted only against confirmation, since a slower link lowers it too. Promises and version floors now charge the fall beyond the tolerance.
The price is a shorter horizon from a peer while the link to it has a standing queue, until the next measurement. A report is a maximum over one or two periods, so a slew that is still
going on behind a backlog is seen that much later.

## No peer confirms the clock for another

Seed 30203085, one of 100,000 at ea3b363, gave stale reads at confidence 1. A voter and its read replica stopped with their clocks, while links
became slower by the length of the stop. The two confirmed each other, the connections adopted the new client offset, and a third peer's delayed watermarks seemed timely.

A first fix let each such watermark delay the confirmation. It could wait forever, and halved the watermark reads on lossy links. Its script
also passed without it: with two of three voters stopped, nothing is acknowledged, so nothing can be stale. With five voters the script fails every time.

| option | verdict |
| --- | --- |
| A watermark reaches at most K past its echo, and a client's sample counts after K | Needs no state, but K must exceed every round trip, so each new connection would read by quorum for up to a second. Not built. |
| One horizon for confirmed peers and one for all | Pending gates and leases would need two values as well. Not built. |
| **A promise is converted only if its sender has heard this replica since the confirmed time** | Chosen. The confirmed time follows the slowest live peer, so a live peer loses nothing; a silent one is excluded until it answers. |

The rule made the tracking of discontinuities between offsets unnecessary, with its timeout and its reset of the horizon, so two classes became one. But a new connection then
read locally only after the farthest round trip, and the script with lossy links, whose connections live for 75 ms, fell to 64,000-80,000 watermark reads; that was the first fix's failure too.
So until its sample is confirmed, a connection may use the horizon of just those peers that have heard the replica since, with every pending entry gating and no lease. That needs no state.

## A slew that hides a later stop

Seed 30203761 looked like the same fault and was another. Its stale reads were sent 0.2 ms after an acknowledgement, which pointed to an error of limited size.
NTP had made that node's clock gain 64 ms a second earlier. The peers' offsets were measured again, but a connection's baseline was a maximum that only
decayed by 100 ppm, so the stop seemed 64 ms shorter. The first script passed, because the simulated clients reconnect every thousand requests; long-lived connections are the usual case, and with them it fails.
By the same reasoning, a client whose own clock had once stood still for 10 s hid every shorter stop for a day. 72d2396 has both holes.

The baseline now falls by whatever the adopted offsets fall, and covers only the last one or two seconds of requests. A link that becomes slower, or a peer's stop, looks like a gain,
and costs that node's reads one confirmation. What remains cannot be seen by any clock: a client and a node that stop together.

## Skew on real nodes, up to release 72d2396

On a 70 ms round trip, 30 ms of skew raised write p50 from 51 to 73 ms. With 25 ms, the hold rose from 42 to 67 ms one way and stayed at 42 ms the other way.
A skew above the one-way delay is ignored.
