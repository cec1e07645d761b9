# Keys without a history jump to 5,000 writes/s: the first from one region, the second from all.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: sale, start_s: 10, duration_s: 20, writes_per_s: 5000, read_percent: 20, write_regions: a}
  - {kind: sale, start_s: 40, duration_s: 20, writes_per_s: 5000, read_percent: 20}
limits: {stale_budget_percent: 50}
