# Bug 902: one slow region stops updates in the others

| Region c | `SET` in a or b | Updates in a and b |
|---|---|---|
| Round trips of 400 ms | Succeeds | Take 680 ms |
| Round trips of 1 s | Succeeds | 6 of 6 get `UNKNOWN` |
| Cut off | Succeeds | 6 of 6 succeed |

By the code, two steps depend on the longest round trip. `Sequencer` waits up to that long for every live voter's lower writes, and `UpdateCoordinator.sendAttempt` subtracts it from the time in which an attempt may be stamped.

The script is [slow_region_stops_updates.py](../testing/reproductions/slow_region_stops_updates.py).

The attempt's limit now uses the round trip to the sequencer or the quorum, and the wait is capped ([atomic updates](atomic-updates.md)). All six updates of the script succeed.
