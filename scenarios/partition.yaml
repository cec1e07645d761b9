# One link of the far region is cut, then both, which isolates it.
cluster: {shards: 2, rtt_ms: [12, 70, 62]}
compare_replicas: true
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
  - {kind: sessions, reads_per_s: 400, writes_per_s: 200, keys: 50, delete_percent: 10, confidence: 0}
faults:
  - {kind: cut, regions: [b, c], start_s: 10, duration_s: 30}
  - {kind: cut, regions: [a, c], start_s: 25, duration_s: 10}
