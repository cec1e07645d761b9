# Bug 1301: a step of the shard's time expires final rows early

Open. Found by [the independent bound](bug-1114-seed-expires-a-key-early.md#an-independent-bound) of `ExpiryCheck`: in seed 42000229, with `max_hold_ms` 20, a key was missing 131 ms before its deadline.

**Cause.** A final row fixes its instant in the shard's time. A voter resumes 1 s past its last durable clock, so one that restarts sooner steps the shard's time forward. A move from a leading shard does so too.
Rows that are final at that moment expire early, at most by the time for which a deadline is final.

**How far.** `ExpiryClock` reports an expiry by the lowest offset of the last one to two `max_hold_ms`, which hides most of the step.
Scripted runs restarted a voter after 10 ms, at 18 combinations of node, time and round trip (70 or 400 ms):

| `max_hold_ms` | Runs in which a read was over 1 ms early | Most |
|---|---|---|
| 400, the default | 0 | 1 ms |
| 50 | 3 | 31 ms |

An update compares the deadline with its stamp, without that window, so it may find the key missing early with the default too. That was not run. A real node usually needs over a second to restart.

**Why it is not fixed.** Requiring the Unix time to have passed as well would revive a key when the wall clocks step back.

**Test.** `CorrectedClockExpiryTest.knownIssueQuickRestartExpiresAFinalRowEarly`.
