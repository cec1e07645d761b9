# The stale bound did not hold without the acknowledgement hold

## How it showed
Known from [error-budget.md](error-budget.md); a model tester showed it on real processes: 250 stale reads where 100 are allowed, under `ack_hold=off`. The simulation used up to 1,015% of the budget.

## Cause
Under `off` and `adaptive`, only estimates that had failed their audit counted. The audit takes a link delay, and a whole burst fits in that.

## Fix
One budget for all policies: an estimate counts until it is verified. The adaptive hold now also counts reads that the budget refused, which it could not see once the wait had emptied the budget.
Estimates after a partial wait existed only for the looser budget, and are gone with their two tests. The checkers of the simulation and the promise check lose their exceptions.

## Test
`ErrorBudgetTest.unverifiedEstimatesCountUnderEveryPolicy` and `TrafficScenarioTest.burstOfUnheldWritesSpendsAtMostOneShare`; 9bc03b84 uses 970% in the latter's scenario. The tester's script passes under both policies.

Two tests encoded the old budget:
- `outageDoesNotWidenTheAllowedGap` measured from the first stale follower to the last, which assumed that the burst ends all estimates. The budget now survives it, and the span was 389 ms, beyond the 300 ms cut.
  It now limits how late in a cut any read is estimated, stale or not, to the same 45 ms.
- The adaptive hold's test required early acknowledgements at 60,000 reads/s and p = 0.999, which needs more unverified estimates than a share. Its read limit stays on that workload, and both limits apply at p = 0.99.
  A wrong guess: that a twentieth of the reads would do instead. The shard stayed held.

## Cost
Simulated, 60,000 reads/s at p = 0.999; the earlier figures are those that the docs had:

| | before | after |
| --- | --- | --- |
| `off`: far reads estimated, % | 30 | 3.1 |
| `off`: far reads over 10 ms, % | 71 | 97 |
| `adaptive`: near write p50, ms | 17 | 51 |

So `adaptive` gains little at that rate and confidence. `scenarios/hold-off.yaml` loses its minimum share of estimates. The default policy is unchanged.

The model tester of the fix objected that `hold-off.yaml` had lost its minimum share of estimates, which was 15%. One run of 20 s estimated 1.2% of the far reads, so it is now 0.5%.
