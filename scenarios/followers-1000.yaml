# Suddenly 1000 cold keys a second are written in region a, and each is read in the far region
# right after its acknowledgement.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: followers, start_s: 20, first_rank: 500000, keys: 10000, writes_per_s: 1000, write_regions: a}
limits: {stale_budget_percent: 50}
