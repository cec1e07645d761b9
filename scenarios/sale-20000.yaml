# A sale key takes 5,000 writes/s, then 20,000.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: sale, start_s: 10, duration_s: 40, first_rank: 5000, writes_per_s: 5000, read_percent: 20}
  - {kind: sale, start_s: 30, duration_s: 20, first_rank: 5000, writes_per_s: 15000}
limits: {stale_budget_percent: 50}
