# Estimator results before the error budget

The full evaluation as of 72d2396. [The error budget](error-budget.md) says what it missed.

Every figure on this page is **simulated**: the real replica runs on the simulated clock, network and disk of the
[fault simulation](../docs/contributing/simulation.md). Code takes no simulated time, so latencies show link delays and waits, not CPU load,
and no figure depends on the hardware.

## Running the scenarios

```
./currant simulate-traffic --scenario calm,sale                       # every policy, headline geometry, 1% loss
./currant simulate-traffic --geometry headline,metro,overseas --loss-percent 0,0.1,1 --catalog sparse --seed 10000
```

The second command is half of the full set; `--catalog dense` is the other. It takes about 7 core-hours and up to 3 GiB of
heap per thread. `--help` lists the options. The exit code is 1 if a run breaks a promise, or if `always` uses over half of
a window's stale budget.

| Part | Value |
| --- | --- |
| Traffic | One shard; 20,000 single reads/s per region (Zipf 0.99, p = 0.999); 1,800 writes/s (Zipf 0.6); no sessions |
| Catalog | `dense`: 1 million keys. `sparse`: one of 34 shards of 400 million keys. Rows start cached, with write histories drawn from their true rates. |
| Geometry | Round trips ab/ac/bc in ms: `headline` 12/70/62, `metro` 11/17/26, `overseas` 85/171/235 |
| Time | A warm-up of 20 s (`always`), 40 s (`off`) or 90 s (`adaptive`), then the scenario's event and 20 measured seconds |
| Worst window | The highest share of its stale budget that any window of 100,000 reads used, warm-up included: overall, per region, per p |
| Slow reads | The share over 10 ms in the worst region and 10-second window. With half of all items in pages of 20, a request p99 of 10 ms allows about 0.5%. |
| Write latency | The standard mix's writes from regions a and b |

## Scenarios

1,404 runs: each scenario under each policy, geometry, loss rate and catalog, at commit 0756280, on seeds that were not used in development.
Each cell is the worst of its runs. A follower is a read in the far region right after the key's write was acknowledged.
Slow reads are given for headline / metro / overseas.

| Scenario | Event | Worst window, `always` (%) | `adaptive` | `off` | Slow reads, `always` (%) | `adaptive` |
| --- | --- | --- | --- | --- | --- | --- |
| `calm` | The standard mix alone | 0 | 4 | 6 | 0.00 / 0.00 / 0.00 | 0.20 / 0.00 / 0.11 |
| `sale` | A key with a calm history gets 5,000 writes/s from region a, and 20% of the reads | 0 | 2 | 4 | 0.00 / 0.00 / 0.00 | 0.09 / 0.01 / 0.17 |
| `sale_all_regions` | The same with writes from every region | 0 | 4 | 5 | 0.00 / 0.00 / 0.00 | 0.10 / 0.02 / 0.26 |
| `sale_new_key` | A key with no history gets 5,000 writes/s from region a | 0 | 5 | 8 | 0.00 / 0.00 / 0.00 | 0.09 / 0.01 / 0.18 |
| `sale_20000` | A key with no history gets 5,000 and then 20,000 writes/s from every region | 0 | 4 | 5 | 0.00 / 0.00 / 0.00 | 0.10 / 0.02 / 0.27 |
| `sale_bursts` | 200 sale keys, in bursts of half a second every 9 seconds | 0 | 11 | 11 | 0.00 / 0.00 / 0.00 | 0.08 / 0.00 / 0.32 |
| `hot_key_write` | A key that had 20% of the reads and no write is written about once in 4 seconds | 0 | 5 | 7 | 0.00 / 0.00 / 0.00 | 0.17 / 0.00 / 0.19 |
| `reprice` | 100,000 cold keys are written once each, at 20,000 writes/s | 0 | 4 | 7 | 0.00 / 0.00 / 0.00 | 0.06 / 0.00 / 1.43 |
| `reprice_popular` | The 100,000 most-read keys are written once each, at 20,000 writes/s | 0 | 4 | 6 | 0.00 / 0.00 / 0.66 | 0.00 / 0.00 / 0.00 |
| `followers_1000` | 1,000 writes/s that were running already get followers | 0 | 33 | 32 | 0.00 / 0.00 / 0.00 | 0.46 / 0.00 / 1.12 |
| `followers_10000` | The same at 10,000 a second | 0 | 10 | 205 | 0.00 / 0.00 / 0.00 | 0.00 / 0.02 / 0.09 |
| `followers_with_surge` | 10,000 writes/s start together with their followers | 0 | 30 | 188 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 |
| `followers_trickle` | 20 followers a second: too few for a quick statistical test | 0 | 8 | 11 | 0.00 / 0.00 / 0.00 | 0.46 / 0.01 / 1.08 |
| `followers_rare` | 3 followers a second, from the start: too few to use up the budget | 0 | 10 | 17 | 0.00 / 0.00 / 0.00 | 0.46 / 0.00 / 1.08 |
| `followers_delayed` | 1,000 followers a second read 10 ms after the acknowledgement | 0 | 19 | 18 | 0.00 / 0.00 / 0.00 | 0.47 / 0.00 / 1.13 |
| `followers_pulsed` | 1,000 followers a second, for 30 ms in every second | 0 | 31 | 33 | 0.00 / 0.00 / 0.00 | 0.41 / 0.00 / 1.07 |
| `followers_at_stall` | 10,000 followers a second start as both links to the far region stall for 300 ms | 7 | 69 | 252 | 4.55 / 3.39 / 6.33 | 4.34 / 3.65 / 6.22 |
| `followers_at_stalls` | 1,000 followers a second, only during a 40 ms stall of those links every half second | 0 | 36 | 37 | 18.06 / 8.91 / 33.78 | 18.16 / 8.89 / 34.74 |
| `hidden_strict_class` | Most reads ask for p = 0.9; 3% ask for 0.9999, and so do 20 followers a second | 0 | 0 | 30 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 |
| `periodic_writers` | 2,000 keys are written within 100 ms every 5 seconds, and polled all the time | 0 | 4 | 6 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 |
| `moving_hot_set` | Every 100 ms, 50 other cold keys get 2,000 reads/s and 500 writes/s | 0 | 4 | 7 | 0.00 / 0.00 / 0.00 | 0.47 / 0.00 / 0.37 |
| `evictions` | A cache of 2,000 rows loses write histories and read marks, under sales and followers | 0 | 0 | 13 | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 |
| `slow_link` | Both links to the far region turn ten times slower during a sale | 0 | 4 | 5 | 31.31 / 16.07 / 78.83 | 31.04 / 14.97 / 79.04 |
| `burst_loss` | Every link loses 1% more packets, in outages of up to 20 ms, during a sale | 0 | 3 | 5 | 0.19 / 0.18 / 0.95 | 0.18 / 0.11 / 0.28 |
| `sale_during_freeze` | The far replica is frozen for 8 seconds, and a sale starts meanwhile | 0 | 3 | 6 | 80.05 / 78.07 / 84.11 | 79.40 / 77.92 / 83.31 |
| `mixed_confidence` | A sale, with p drawn from 0.9, 0.99, 0.999 and 0.9999 | 0 | 0 | 10 | 0.00 / 0.00 / 0.00 | 0.00 / 0.02 / 0.00 |

- Under `off`, 10,000 sudden followers a second exceed the budget, as [light speed forces](../docs/contributing/estimator.md#results). The last
  stale read came at most 29 ms after the first. No other run broke a promise.
- `adaptive` survives those scenarios only because that many writes make it hold the whole shard. Followers spread over many
  shards cause no surge: by addition, 1,000 a second on each of four shards would exceed the budget.
- When traffic changes, `adaptive` needs a round trip to get its hold, and reads wait meanwhile. That exceeds the latency
  limit overseas, and for sale keys in short bursts (2% of their reads at headline, 10% overseas).
- `always` exceeds 0.5% of slow reads outside faults in two runs, both overseas at 1% loss: `reprice_popular` and `burst_loss`.
- Stalls, the slow link and the freeze are faults; the latency limit does not apply to them.

## The policies in calm traffic

Ranges cover the three loss rates, and in the last three columns both catalogs. The ideal gate has the same risk limit and
exposure cap, but knows every key's true read and write rates.

| Policy | Geometry | Slow reads, dense (%) | sparse | Write p50 (ms) | Write p99 (ms) | Share of the ideal gate's estimates (%) |
| --- | --- | --- | --- | --- | --- | --- |
| `always` | headline | 0.00 | 0.00 | 51 | 55 |  |
| `always` | metro | 0.00 | 0.00 | 24 | 28 |  |
| `always` | overseas | 0.00 | 0.00 | 143 to 169 | 174 |  |
| `adaptive` | headline | 0.19 to 0.20 | 0.05 to 0.06 | 18 to 19 | 54 to 55 |  |
| `adaptive` | metro | 0.00 | 0.00 | 17 | 27 to 28 |  |
| `adaptive` | overseas | 0.06 to 0.09 | 0.09 to 0.11 | 91 to 141 | 173 to 174 |  |
| `off` | headline | 66 to 83 | 53 | 18 | 20 to 21 | 60 to 96 |
| `off` | metro | 0.02 to 0.44 | 0.01 to 0.44 | 16 | 19 | 97 to 98 |
| `off` | overseas | 70 | 57 | 91 | 93 | 90 to 95 |

Under `off`, two of the 18 runs estimated less than 80% of what the ideal gate did (60 and 75%); the others, 90% or more.

`adaptive` gains only while the estimator answers nearly every cold read. It holds the whole shard, and behaves like
`always`, for up to the first 45 seconds, overseas on the dense catalog, during a write surge, while many reads ask for
p = 0.9999, and while the cache has no write histories.

## Calibration

All 638 million estimated reads of the runs above. A bucket starts at its confidence and ends at the next one. Risks are
per million reads. The 95% Wilson interval assumes independent reads; stale reads come in bursts, so the true one is wider.

| Policy | Stated confidence | Estimates | Stale | Mean stated risk | Observed | Interval |
| --- | --- | --- | --- | --- | --- | --- |
| `off` | 0.9 | 250,715 | 302 | 16,360.8 | 1,204.6 | 1,076.2 to 1,348.2 |
| `off` | 0.99 | 6,992,232 | 2,327 | 2,566.1 | 332.8 | 319.5 to 346.6 |
| `off` | 0.999 | 205,373,102 | 6,239 | 271.1 | 30.4 | 29.6 to 31.1 |
| `off` | 0.9999 | 162,511,433 | 3,304 | 52.7 | 20.3 | 19.6 to 21.0 |
| `adaptive` | 0.9 | 15 | 0 | 15,949.3 | 0.0 | 0.0 to 203,889.3 |
| `adaptive` | 0.99 | 8,598 | 0 | 1,758.6 | 0.0 | 0.0 to 446.6 |
| `adaptive` | 0.999 | 32,684,015 | 1,639 | 169.2 | 50.1 | 47.8 to 52.6 |
| `adaptive` | 0.9999 | 229,704,357 | 1,545 | 40.0 | 6.7 | 6.4 to 7.1 |

The 11 scenarios with followers alone are below. Sudden followers are stale at whatever confidence calm traffic had
earned, so under `off` the last bucket is stale as often as stated, with no margin.

| Policy | Stated confidence | Estimates | Stale | Mean stated risk | Observed | Interval |
| --- | --- | --- | --- | --- | --- | --- |
| `off` | 0.9 | 140,568 | 123 | 15,937.4 | 875.0 | 733.5 to 1,043.8 |
| `off` | 0.99 | 4,856,018 | 1,537 | 2,525.8 | 316.5 | 301.1 to 332.7 |
| `off` | 0.999 | 89,160,115 | 4,278 | 296.3 | 48.0 | 46.6 to 49.4 |
| `off` | 0.9999 | 58,957,138 | 3,058 | 52.6 | 51.9 | 50.1 to 53.7 |
| `adaptive` | 0.9 | 11 | 0 | 15,043.6 | 0.0 | 0.0 to 258,840.0 |
| `adaptive` | 0.99 | 6,154 | 0 | 1,756.0 | 0.0 | 0.0 to 623.9 |
| `adaptive` | 0.999 | 13,053,011 | 1,100 | 187.9 | 84.3 | 79.4 to 89.4 |
| `adaptive` | 0.9999 | 83,153,677 | 1,164 | 39.2 | 14.0 | 13.2 to 14.8 |

## What the estimator buys

One run per cell, from before the latest changes to the write path, which add about 2 ms to a write: sparse catalog, headline geometry, 1% loss. `--max-estimate-gap-ms 0` turns the estimator off. The
variants are source substitutions in `simulation/estimator-variants.txt`.

```
options="--catalog sparse --seed 5000 --scenario calm,sale,hot_key_write,moving_hot_set,followers_1000,followers_pulsed,followers_at_stall,sale_during_freeze"
./currant simulate-traffic $options
simulation/run-estimator-variant no-audit $options
```

The columns from `calm` on give the worst window in percent; bold is over the budget.

| Policy | Variant | Slow reads, calm (%) | Write p50, calm (ms) | `calm` | `sale` | `hot_key_write` | `moving_hot_set` | `followers_1000` | `followers_pulsed` | `followers_at_stall` | `sale_during_freeze` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `off` | the whole estimator | 57.98 | 16 | 5 | 2 | 3 | 4 | 14 | 28 | **265** | 3 |
| `off` | no estimator | 100.00 | 16 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `off` | `no-write-rate` | 55.63 | 16 | 4 | 2 | 2 | 5 | 14 | 29 | **260** | 1 |
| `off` | `no-exposure` | 56.85 | 16 | 5 | 2 | 3 | 4 | 14 | 29 | **268** | 3 |
| `off` | `no-exposure-cap` | 41.56 | 16 | 6 | **113** | **123** | 6 | 14 | 29 | **259** | 3 |
| `off` | `no-calibration` | 53.55 | 16 | 5 | 2 | 3 | 21 | 48 | 39 | **266** | 3 |
| `off` | `no-audit` | 53.15 | 16 | 5 | 2 | 4 | 21 | **4954** | **184** | **301** | 3 |
| `off` | `no-maximum-gap` | 56.96 | 16 | 5 | 2 | 4 | 4 | 14 | 30 | **3629** | 3 |
| `off` | `pbs` | 36.67 | 16 | 9 | **1149** | **321** | **347** | **4965** | **186** | **34011** | **1489** |
| `adaptive` | the whole estimator | 0.05 | 16 | 2 | 3 | 2 | 3 | 18 | 15 | 12 | 3 |
| `adaptive` | no estimator | 0.00 | 49 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `adaptive` | `no-write-rate` | 0.00 | 49 | 0 | 0 | 0 | 0 | 0 | 0 | 46 | 0 |
| `adaptive` | `no-exposure` | 0.05 | 16 | 2 | 3 | 2 | 3 | 18 | 13 | 22 | 3 |
| `adaptive` | `no-exposure-cap` | 0.03 | 16 | 2 | **125** | 1 | 4 | 18 | 15 | **224** | 4 |
| `adaptive` | `no-calibration` | 0.05 | 16 | 2 | 3 | 1 | 3 | 32 | 27 | **402** | 3 |
| `adaptive` | `no-audit` | 0.05 | 16 | 2 | 3 | 2 | 10 | **4710** | **165** | 12 | 3 |
| `adaptive` | `no-maximum-gap` | 0.05 | 16 | 2 | 3 | 1 | 3 | 17 | 14 | 20 | 3 |
| `always` | the whole estimator | 0.00 | 49 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `always` | no estimator | 0.00 | 49 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `always` | `no-write-rate` | 0.00 | 49 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `always` | `no-exposure` | 0.00 | 49 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `always` | `no-exposure-cap` | 0.00 | 49 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `always` | `no-calibration` | 0.00 | 49 | 0 | 0 | 0 | 0 | 0 | 0 | 18 | 0 |
| `always` | `no-audit` | 0.00 | 49 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `always` | `no-maximum-gap` | 0.00 | 49 | 0 | 0 | 0 | 0 | 0 | 0 | 93 | 0 |

- Under `off` the estimator makes nearly half of the far region's reads local. Under `adaptive` it lets cold writes be
  acknowledged at W votes. Under `always` it buys almost nothing, since the hold leaves no gap outside faults.
- The exposure cap, the audit and the calibration each keep some scenario within its budget. The maximum gap keeps `always`
  under half of it when followers start at a stall. Without the write rate, `adaptive` never releases the shard.
  Exposure has no measurable effect in these runs.
- `pbs` is a predictor in the style of probabilistically bounded staleness: the key's write rate times the usual exposure,
  both learned in calm traffic. It passes calm traffic, and fails the sale and the freeze.

## Staleness counted from the Wth vote

A hold moves no data faster; it only delays the acknowledgement. If a write counted from the moment at which its
coordinator has W votes, this percentage of all reads would be stale (headline / metro / overseas, the worst run).

| Scenario | `always` | `adaptive` |
| --- | --- | --- |
| `calm` | 0.21 / 0.00 / 0.16 | 0.19 / 0.00 / 0.15 |
| `sale` | 3.87 / 0.01 / 0.56 | 3.86 / 0.01 / 0.35 |
| `sale_20000` | 3.90 / 0.06 / 1.60 | 3.87 / 0.05 / 1.51 |

## CPU cost

The target is under 1% of the CPU time for reads. `benchmarks/estimator/profile-traffic.sh mix | pages | catch-up POLICY` samples the nodes, and divides estimator time on all threads by the
I/O threads' time outside write commands. It keeps the estimator's entry points from being inlined, so the figures include those calls. Runs at a1f581b († at c70c3bf) with `KEYS=2000000`, on six cores for the
nodes and the load together; each figure rests on 30 to 457 samples.

| Traffic | `ack_hold=always`, % | `ack_hold=off`, % |
| --- | --- | --- |
| Standard mix, 300,000 reads/s on three nodes of one core: near node | **2.1, 1.5, 1.7** | **2.0, 1.9, 2.0** |
| The same, far node | **1.1, 1.2, 2.0** | **3.4, 3.4, 3.8** |
| Only `MGET` of 20, far node, uniform | 0.7, 0.5, 0.6 † | **3.2, 3.1, 2.6** |
| The same, Zipf | 0.5, 0.4, 0.4 † | **2.1, 2.2, 2.8** |
| A node misses 2 million writes: the other two, during that load † | **2.1, 1.3** | **1.9, 1.3** |
| The same, during its catch-up † | **2.3, 1.3** | **1.7, 1.3** |
| The node that catches up, which serves few reads † | **4.7** | **6.2** |

At that rate the nodes refused some reads as `BUSY`. On an idle machine at c70c3bf, at 450,000 reads/s and with inlining, `always` gave **0.8 to 1.2%** on the near node and **1.1 to 1.6%** on the far one.
A catch-up of 50 million writes has not been profiled.

`benchmarks/estimator/run jmh` times each operation with warm processor caches, so it gives a lower bound. The counts are those of one node in the standard mix above under `always`.

| Operation | ns | Calls per second | ms per second |
| --- | --- | --- | --- |
| Prepare to score the reads of a batch | 5 | up to 4,000 | 0.02 |
| Score a read behind a gap | 8 | about 2,000 | 0.02 |
| Record a sampled or estimated read | 22 | up to 4,000 | 0.09 |
| Update a key's write history | 12 | 9,000 | 0.11 |
| Rebuild the model | 1,100 | 50 | 0.06 |

That sums to 0.3 ms of the node's 210 ms per second for reads, or 0.14%. The profile is the figure to believe, since a node runs this code with cold caches.
