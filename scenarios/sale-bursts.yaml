# 200 sale keys are read all the time, and written in bursts with gaps in which their history
# decays.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
duration_s: 140
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: sale, first_rank: 5000, keys: 200, read_percent: 20}
  - {kind: sale, start_s: 10, burst_s: 2, gap_s: 38, first_rank: 5000, keys: 200, writes_per_s: 5000}
limits: {stale_budget_percent: 50}
