# A node is frozen for 8 s while the 1,000 most-read keys are rewritten.
cluster: {shards: 2, rtt_ms: [12, 70, 62]}
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
  - {kind: reprice, start_s: 22, first_rank: 1, keys: 1000, writes_per_s: 500, write_regions: [a, b]}
faults:
  - {kind: pause, node: c0, start_s: 20, duration_s: 8}
limits: {recovery_s: 1}
