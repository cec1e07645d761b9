# A flash sale whose key each region's client reads 30,000 times a second and writes in the same session.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
near_cache_mb: 256
duration_s: 30
traffic:
  - {kind: standard, reads_per_s: 120000, writes_per_s: 3600}
  - {kind: sale, start_s: 10, duration_s: 20, first_rank: 5000, writes_per_s: 5000, reads_per_s: 90000}
