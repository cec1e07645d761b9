# One shard's peak load meets a new cluster and new clients, without a warm-up.
cluster: {shards: 1, rtt_ms: [12, 70, 62]}
catalog: {keys: 20000}
warm_up_s: 0
duration_s: 30
traffic:
  - {kind: standard, reads_per_s: 250000, writes_per_s: 7500}
