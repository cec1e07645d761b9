# Bug 131: four simulation seeds missed the availability limit

**Found by** `./currant simulate --seed 7000000 --count 12000` at b61930cb. No answer was wrong. The three causes were traced in the simulation, and not shown on real processes.
`RecordedScenarioTest` keeps the scenarios as JSON. Before the fixes, each failed there exactly as its seed did.

| Seed | Failed requests | Cause |
| --- | --- | --- |
| 7003547, 7010132 | 4 of 296; 28 of 2,073 | A clock step at W = N |
| 7009399 | 1 of 96 | A cut-off replica's clock |
| 7004845 | 27 of 2,088 | [Bug 74](bug-74-importing-read-replica.md) |

## A clock step at W = N

[Bug 118's fix](bug-118-stopped-clock-at-full-quorum.md) took every step of the shard's clock for a stop, and gave the contended writes in flight `UNKNOWN`. That clock also steps when a link is first measured after a restart, and when a move arrives.

A step now counts only if some peer's monotonic clock has also gained 20 ms on the local one since the stamp, or a peer is new. Each status is compared with the lowest since the last rise, so neither a gradual backlog nor a later stop of the peer hides a rise.
Attributing each step to its source was rejected by reasoning: a peer that stopped too can pass the step on first. Another remainder of bug 118 follows: a link that slows by the length of the stop hides it.

Test: `VersionOrderTest.clockStepWithoutAStopFailsNoWriteAtFullQuorum`. The first error of 7010132, a refusal for `AFTER`, was a wrong lead: it occurred once, outside the timing assumption.

## A cut-off replica's clock

A voter that was cut off from its peers missed a step of the shard's clock, while a client still reached it. Each of its probes lowered the client's estimate again, so the healthy voters refused writes for their `BEFORE`.
The Java client and a forwarding node retry such a write, and the simulated client does not.

Both now ignore the clock in a `DEGRADED` reply for two seconds after a healthy one. A wrong estimate causes only refusals. Test: `WriteFenceTest.degradedReplicaReplacesNoRecentSampleOfAHealthyOne`.

**Cost.** By reasoning, two comparisons per status.
