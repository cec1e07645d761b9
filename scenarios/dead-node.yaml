# A near and then a far node stay dead for 20 s each, while sessions change region.
cluster: {shards: 2, rtt_ms: [12, 70, 62]}
duration_s: 90
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
  - {kind: sessions, reads_per_s: 400, writes_per_s: 200, keys: 50, delete_percent: 10, confidence: 0}
faults:
  - {kind: kill, node: a0, start_s: 10, duration_s: 20}
  - {kind: kill, node: c1, start_s: 50, duration_s: 20}
