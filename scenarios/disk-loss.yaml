# One node returns with an empty disk, and later another with an old one.
cluster: {shards: 2, rtt_ms: [12, 70, 62]}
duration_s: 90
compare_replicas: true
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000, delete_percent: 5}
faults:
  - {kind: wipe, node: b0, start_s: 10, duration_s: 2}
  - {kind: restore, node: c0, start_s: 50, duration_s: 2}
