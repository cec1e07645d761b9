# Bug 1151: unmeasured links shift expiry on a leading shard

**Found by** a model that tested real nodes. Its checker saw keys returned up to 76 ms after their deadline, just after a slot move from a shard whose time led by an hour, on starved cores.
That run was not traced. The cause below was found by reading, and then reproduced by itself.

**Promise.** A key expires by the wall clocks of a majority of its shard's voters ([expiry](../docs/atomic-updates.md#expiry)).

**Trigger.** The shard's time leads correct wall clocks, as in [bug 901](bug-901-corrected-wall-clocks-shift-expiry.md), and a voter starts on links whose jitter delays the first measurement of its peers' clocks.

**Cause.** Without a measured offset, `WallClockQuorum` bounds a peer's wall clock from above by its sample plus `max_hold_ms`. Two such bounds outvote the voter's own clock.
`DeadlineClock` starts with a lead of 0, so it clamps the shard's time to that upper bound. Its Unix time is then ahead by 400 ms less a link's delay, until a peer is measured.

| Run, one each | Shard's lead | Jitter | Result |
|---|---|---|---|
| `PXAT`, after a restart of the sequencer | 1 h | 30 ms | Two keys were reported missing 230 ms early; the next two were not early. |
| The same | none | 30 ms | None of four was early. |
| The same | 1 h | 0 or 5 ms | None of four was early. |
| `PX` at a restarted voter, then `PTTL` at another | 1 h | 30 ms | About 260 ms above the TTL that was set, for all 20 keys; about 100 ms below it without a lead. |

No run revived a key.

## Fix

| Option | Outcome |
|---|---|
| When the clamp must step, take the local wall clock if it lies within the bounds | Not built. Beside a dead voter, a wrong local clock is itself a bound, so 1 ms of noise at the other bound would step the time by that clock's whole error. |
| Only replace the guessed upper bound by the echo's | Not built alone. The bound is then proven, but still one link delay ahead. |
| **Proven bounds decide whether to step, and estimates decide where to** | Chosen. |

A peer's estimate is the local wall clock if that lies within *this peer's* bounds, and otherwise its lower bound plus half a round trip.
The first bounds after a start always count as a step, since a lead of 200 ms could otherwise hide inside them.

`DeadlineClockErrorTest` restarts a voter on links that stay unmeasured, and compares its deadline clock with the true time every millisecond.
The error was 354 to 378 ms. It is now within 5 ms, and within 30 ms if the voter's own wall clock is wrong too.
The script with real nodes showed the bug only in some runs, and this test replaces it.

## Bug 1300: a step of the shard's time moved the deadline clock

Found by reading, during this fix. The clock kept its earlier *lead* within the bounds, so a step of the shard's time moved it too.
Three wall clocks clamp that away. With one voter unreachable and another's wall clock ahead, the bounds are wide: a move from a shard that led by an hour put the deadline clock an hour ahead, which deletes keys.
The clock now keeps its Unix time, and follows the shard's only while the lead counts as 0. `moveFromALeadingShardStepsNoDeadlineClock` failed with 3,599,996 ms.

The cost, by reasoning: while the bounds are wide and the lead is not 0, the time runs on the local oscillator, and misses a stop of the local clock.
