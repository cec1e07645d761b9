# Bug 131: four simulation seeds miss the availability limit (open)

**Found by** `./currant simulate --seed 7000000 --count 12000` at b61930cb. No seed broke a safety check. None of the four was traced, or shown on real processes.

| Seed | Failed requests | First error |
| --- | --- | --- |
| 7003547 | 4 of 296 | `UNKNOWN`: the peers did not confirm the clock that stamped the write. This is a cost of [bug 10's fix](bug-10-stopped-clock-without-clock-option.md). |
| 7004845 | 27 of 2,088 | `DEADLINE` for a read at confidence 1 |
| 7009399 | 1 of 96 | `UNAVAILABLE`: `BEFORE` has passed |
| 7010132 | 28 of 2,073 | `UNAVAILABLE`: the shard's clock is behind the write's `AFTER` |

The generator and the availability check had just become stricter, so it is unknown whether 9bc03b84 has the last three.

**Test.** `./currant simulate --seed SEED --trace` at that commit. CI has none, since a seed's course changes with the code.
