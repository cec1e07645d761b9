# Bug 1230: reads left a starved voter only after up to a second

**Found by** `SlowNodeTest.readsLeaveARegionWhoseOnlyCopyIsSlow`, when an unrelated change shifted its schedule: read p99 was 23.7 ms against a limit of 22. All slow reads preceded the failover, which needs hedges that win for 50 ms.

## Causes, from traces

1. **Losing hedges spent the budget.** In seed 1, all 20 tokens went to consecutive reads within the first 80 ms, and none of them won. Each later token went to whichever read was due next. Only a read from the start of a pause has time to win.
2. **Hedges waited for the paused voter too.** Without a near cache or read replicas, a read carried that voter's latest clock in its token. The other region passed the token only when the voter's stream resumed. The client changed to the aged token after another region's first win, which this very wait prevented. In seed 13, with a reserve of 15 tokens, 29 hedges in a row lost.

## Changes

1. The last 10 tokens are only for a read that is the only overdue one, or that got `BUSY`. The budget stays at 2%. Forwarding nodes share this code.
2. The Java client starts its `VersionTracker` at its first hedge.

The evidence for a failover is unchanged: only a hedge that won counts, so neither the sender's own stall nor a delay of all copies moves anything.

`SlowNodeRun` with `JAVA_CLIENT`, `STARVATION` and region 0, seeds 1 to 40, on virtual time:

| Changes | Seeds with a p99 of 22 ms or more | Highest p99 in ms | Most reads of 22 ms or more, of about 9,000 |
| --- | --- | --- | --- |
| None | 10 | 28.4 | 252 |
| The reserve | 1 | 22.8 | 101 |
| The earlier tracker | 5 | 24.1 | 123 |
| Both | 0 | 13.7 | 43 |

The test runs seeds 1 and 11. Seed 1 fails without the reserve, and seed 11 without the earlier tracker.

## Costs

- A single stall gets a burst of 11 hedges instead of 20. Seeds that failed over at once have about 10 slow reads instead of 1.
- A client without a near cache or read replicas tracks versions from its first hedge on, instead of from the first win. The CPU time was not measured.

## Rejected

- **Tuning the reserve alone.** With 15 of 20 tokens, or 10 of 30, one seed still failed. That led to the second cause. With both changes, 15 was no better than 10.
- **Counting a slow read without a hedge as evidence.** A delay that all copies share would then move reads.
- **Tracking versions from the start.** Every read of a healthy client would pay for it.

**Wrong guess.** The late remote replies looked like an unconfirmed connection clock, or a closed gate. A trace showed no lost time and an open gate, but a session that was not covered.
