# Estimator results

## Estimates under the default policy

`./currant bench scenarios/short-gap.yaml --confidence P` gives the far region of two shards a gap of 4 to 7 ms, and 33,000
reads/s of cold keys. One run each at 0803f8f, on 12 cores; no read was stale.

| p | A node's share | Reads estimated (%) | Estimates stop from (shards of 3 nodes) |
| --- | --- | --- | --- |
| 0.9 | 1,666 | 99.7 | 3,334 |
| 0.99 | 166 | 99.0 | 334 |
| 0.999 | 16 | 13.3 | 34 |

A node estimates at most one share per gap. [Read performance](../docs/performance.md#the-estimator) has the CPU cost.

## Simulated traffic

```
./currant simulate-traffic --seed 7000
simulation/run-estimator-variant no-audit --scenario followers_1000    # without one part
```

One shard of a million keys runs in the [simulation](../docs/contributing/simulation.md), at round trips of 12/70/62 ms and 1% loss. Each region
reads 20,000 keys/s (Zipf 0.99, p = 0.999) against 1,800 writes/s in all. `TrafficScenario` describes every event. A follower
reads a key in the far region right after its acknowledgement.

Each cell is the worst window's use of its budget in percent, from one run per scenario at d1d9acb. Bold breaks the stale bound.

| Scenario | `always` | `adaptive` | `off` |
| --- | --- | --- | --- |
| `calm` | 0 | 1 | 4 |
| Five kinds of flash sale | 0 | 8 | 20 |
| `sale_during_freeze` | 0 | 2 | 3 |
| Up to 1,000 followers a second: steady, delayed or pulsed | 0 | 43 | 48 |
| 10,000 followers a second | 0 | 2 | **330** |
| The same at a stall of the links | 0 | 15 | **131** |
| `followers_after_cut`: 1,500 a second at a second outage | 0 | 37 | 40 |
| `burst_at_stall`: 1,000 followers at once | 27 | **844** | **1,015** |

In calm traffic:

| | `always` | `adaptive` | `off` |
| --- | --- | --- | --- |
| The far region's reads estimated (%) | 0.02 | 25 | 30 |
| Its reads over 10 ms, in the worst 10 s (%) | 0 | 0.2 | 71 |
| Write p50 in the near regions (ms) | 55 | 17 | 17 |

`adaptive` gains only while nearly every cold read is estimated; otherwise it holds the whole shard. Under `always` the hold
leaves no gap outside faults and overload.

A hold moves no data faster. If a write counted from its Wth vote, 0.19% of the reads under `always` would be stale in calm
traffic, and 3.9% in a sale.

## Calibration

The estimates of all 108 runs, by stated confidence. Risks are per million reads.

| Policy | Confidence from | Estimates | Stale | Mean stated risk | Observed |
| --- | --- | --- | --- | --- | --- |
| `off` | 0.99 | 624,720 | 420 | 3,297 | 672 |
| `off` | 0.999 | 12,637,872 | 1,455 | 342 | 115 |
| `off` | 0.9999 | 454,741 | 920 | 78 | **2,023** |
| `adaptive` | 0.999 | 4,174,577 | 341 | 177 | 82 |
| `adaptive` | 0.9999 | 1,520,873 | 825 | 70 | **543** |
| `always` | 0.999 | 8,359 | 27 | 390 | **3,230** |

Bold exceeds the stated risk. A sudden burst is stale at whatever confidence calm traffic has earned, and only the
[error budget](../docs/contributing/estimator.md#error-budget) bounds it.
