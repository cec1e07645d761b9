# Bug 901: corrected wall clocks shift expiry

Deadlines are Unix times, but were compared with the shard's time. `WallClockQuorum` steps that time only forward, and only when a voter starts. Otherwise it slews by less than a minute a day.
So if the voters start with wrong wall clocks, expiry stayed wrong long after NTP has corrected them all.

| Clocks at the start | Effect on keys written after the correction |
|---|---|
| One hour ahead | `SET` with `EXAT` in 600 s gets `OK`, and the key is missing 4 s later. |
| One hour behind | A key is returned after its `EXAT`. One voter's restart then steps the time, and deletes a key written seconds before with `EX 600`. |
| Correct | All keys behave as expected. |

Wrong guess: a quick restart would expire keys early, since a voter resumes 1 s past its durable clock. Three restarts took about 2 s each, and moved `PTTL` by at most 1 ms.

Slot moves had the same fault without any restart. A move from a lagging shard to one that leads by an hour deleted a key with 20 s to live.
A move from a leading shard steps the destination's time, and so did the same to the destination's own keys.

## Options

| Option | Verdict |
|---|---|
| Store deadlines in the shard's time, and convert at ingress and egress | Every step of the shard's time, at a restart or a move, still moves all deadlines. The slew moves them by 43 s a day, so a backup would never equal the cluster. Not built. |
| Step the shard's time whenever the majority is ahead | Repairs only the lagging case, and lets a wrong NTP server do lasting harm to versions. Not built. |
| Compare deadlines with the wall clocks everywhere | A step back would revive a key that reads have reported missing. Not built. |
| **Wall clocks decide when a deadline becomes final; the final row fixes the instant in the shard's time** | Chosen. |

A row that is not final never expires without a write, so a clock that steps can only move that write. The last 300 ms, in which each copy decides alone, stay on the clock that never steps back.
A final row stores the shard's lead in 8 more bytes, under the last free header flag, and only if the lead is not 0.

## The deadline clock

`DeadlineClock` clamps the shard's time between the time that a majority of the wall clocks has reached and the time that a majority has not passed. With three voters, both are the median.
With two in reach, they are the two clocks, so one wrong clock beside a dead voter moves nothing. The lower of the two, which the slew uses, would have shortened every new TTL by that clock's lag.
The first version clamped the shard's time itself. In seed 30951282, the shard led by 0.9 s and one wall clock by 27 s, so each brief partition stepped the clock between the two times.
With a lead of an hour, that deleted keys. On another schedule of seed 47, it jumped by about 0.2 s and expired a key early, probably because a peer's offset was unmeasured and its bound therefore wide.
The clock now keeps its earlier lead as far as the bounds allow. Both seeds pass with that change alone.
A lead of up to 20 ms counts as 0, so a healthy shard behaves as before. No packet changed: the peers' wall offsets were already in their status.

Three other places compared a deadline with the shard's time:

- `import` and `restore` deleted a row whose deadline was below the shard's clock. Now the tool's own clock must agree; otherwise the shard gets the row and decides.
- The near cache compares a deadline with its token's clock, so its reads get the deadline in that time.
- The sweeper's cursor in the index returns to the start when the clock steps back.

## Cost and limits

If most voters' wall clocks step forward wrongly, keys now expire early, as in Valkey. Before, that needed a restart during the step. Nothing can tell such a step from a correction.
A key that was written with `EX` before a correction keeps its Unix deadline, so its TTL changes by the correction.
A node that starts while one voter is dead, a second one's wall clock is wrong and the shard's time is wrong in the same direction follows the wrong time.

## Tests

Five cases of `CorrectedClockExpiryTest` failed before the fix; the others guard what already held.
[corrected_wall_clocks_shift_expiry.py](../testing/reproductions/corrected_wall_clocks_shift_expiry.py) runs real nodes.
