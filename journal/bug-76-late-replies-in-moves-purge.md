# Bug 76: late replies in the promise check of moves and purges

**Found by** the project's own runs. **How it showed.** On idle cores, the run failed with the exception of [bug 42](bug-42-crash-loop-after-shrink.md), which is fixed. On busy cores it had 424 late replies.

`promise-check/run --scenario moves-purge --seed 1067 --phase freeze_nodes --phase isolate_region_across_move`, one run per row:

| cores | result |
| --- | --- |
| 12, at 9c863e47 | Passed; no request failed that had to succeed |
| 7 | Passed; the lowest availability was 99.95% |
| 4 | 180,094 late replies; every other check passed |

**Cause on 4 cores.** The check's own clients stalled, for up to 10 s at a time, and it takes a reply's time when they read it. The first late request was sent 0.4 s after their first long stall began, during a move.
The clients share one scheduling group, as in [bug 73](bug-73-ready-nodes-fail-requests.md). The check asks for 12 idle cores.

**Not reproduced.** The three late replies that the first run printed came from a node that had just woken, and its recording is gone. No run above had a late reply there. On 4 cores, 137 reads of that phase got `DEADLINE` in time.

Nothing was changed for this bug.
