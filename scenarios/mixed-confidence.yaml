# Each read draws its p from 0.9 to 0.9999, through a sale.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
confidence: [0.9, 0.99, 0.999, 0.9999]
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: sale, start_s: 20, duration_s: 20, first_rank: 5000, writes_per_s: 5000, read_percent: 20}
limits: {stale_budget_percent: 50}
