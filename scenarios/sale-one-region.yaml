# A key with a calm history jumps to 5,000 writes/s from one region and draws 20% of the reads.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: sale, start_s: 20, duration_s: 20, first_rank: 5000, writes_per_s: 5000, read_percent: 20, write_regions: a}
limits: {stale_budget_percent: 50}
