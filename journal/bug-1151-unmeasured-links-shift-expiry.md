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

**Status.** Open. An untried fix: when the clamp has to step the clock, choose the local wall clock if it lies within the bounds.

**Test.** [unmeasured_links_shift_expiry.py](../testing/reproductions/unmeasured_links_shift_expiry.py). The measurement can succeed before the first deadline, so the script is not among the expected failures.
