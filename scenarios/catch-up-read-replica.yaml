# A voter misses an import of 50 million rows, and catches up while its read replica answers. Needs
# over 90 GB of disk.
cluster: {shards: 1, read_replicas: 1, read_replica_regions: [c], rtt_ms: [12, 70, 62]}
duration_s: 30
compare_replicas: true
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
  - {kind: import, start_s: 12, keys: 50000000}
faults:
  - {kind: kill, node: c0, start_s: 10, until_bulk_ends: true}
limits: {recovery_s: 60}
