# Single writes to the most-read key, 15 s apart, from each region in turn.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: reprice, start_s: 15, first_rank: 1, keys: 1, writes_per_s: 1000, write_regions: a}
  - {kind: reprice, start_s: 30, first_rank: 1, keys: 1, writes_per_s: 1000, write_regions: b}
  - {kind: reprice, start_s: 45, first_rank: 1, keys: 1, writes_per_s: 1000, write_regions: c}
limits: {stale_budget_percent: 50}
