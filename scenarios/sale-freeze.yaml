# A sale starts during a freeze. Both far nodes take a turn, since either may hold the sale key.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: sale, start_s: 12, duration_s: 12, first_rank: 5000, writes_per_s: 5000, read_percent: 20, write_regions: [a, b]}
  - {kind: sale, start_s: 37, duration_s: 12, first_rank: 5000, writes_per_s: 5000, read_percent: 20, write_regions: [a, b]}
faults:
  - {kind: pause, node: c0, start_s: 10, duration_s: 8}
  - {kind: pause, node: c1, start_s: 35, duration_s: 8}
limits: {stale_budget_percent: 50}
