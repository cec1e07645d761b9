# A bulk reprice writes 300,000 cold keys once each.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: reprice, start_s: 20, first_rank: 1000, keys: 300000, writes_per_s: 20000, write_regions: a}
limits: {stale_budget_percent: 50}
