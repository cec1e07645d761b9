# The limit of the hold leaves the far region a gap of about 5 ms, behind which it reads cold keys.
cluster: {shards: 2, rtt_ms: [12, 70, 62], settings: {max_hold_ms: 29}}
catalog: {keys: 200000}
warm_up_s: 10
duration_s: 10
confidence: 0.99
traffic:
  - {kind: sale, name: cold, keys: 200000, first_rank: 1, reads_per_s: 100000, writes_per_s: 300}
limits: {read_p99_ms: "off", min_far_estimate_percent: 50}
