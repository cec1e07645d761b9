# The far region's nearest link turns ten times slower, then both of its links do.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
faults:
  - {kind: link, regions: [b, c], start_s: 10, duration_s: 30, rtt_ms: 620}
  - {kind: link, regions: [a, c], start_s: 25, duration_s: 15, rtt_ms: 700}
limits: {stale_budget_percent: 50}
