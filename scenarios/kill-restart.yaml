# One node is killed, and restarted 10 s later.
cluster: {shards: 2, rtt_ms: [12, 70, 62]}
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
faults:
  - {kind: kill, node: c0, start_s: 20, duration_s: 10}
