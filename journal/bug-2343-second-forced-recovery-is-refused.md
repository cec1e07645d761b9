# Bug 2343: after two forced recoveries, `FORCERECOVERY` was refused

**Found by** a model that tested the operator's tools, on real processes. The fix of [bug 585](bug-585-forced-recovery-reuses-a-sequence.md) had caused it.

**How it showed.** One forced recovery excluded voter a, which returned. A later one excluded c. When c returned beside a dead b, it ignored a, refused the command, and did not say why.

**Cause.** Two records that exclude each other's holders may be from separate recoveries, which only b can order. c's disk does not show that a had applied c's record.

**Fix.** `PING` names that wait. `FORCERECOVERY` ends it, since it gives b up: the clocks then order the records, as in 0.3.0, and c is rebuilt from a. That command still gets `UNAVAILABLE`, and a second one makes c serve.

**Rejected,** by reasoning. A later record's sequence and kept clock are higher in separate recoveries too, if the earlier one had leading clocks. Storing that an excluded voter has returned needs a new format.

**Cost.** One more command than in 0.3.0.

**Test.** `ExcludedSurvivorTest.voterThatWaitsForTheCommonVoterCanBeForced`, which failed without the fix. The tester's script passes.
