# The load under which benchmarks/rotation.sh replaces every secret. No request may fail.
cluster: {shards: 1, read_replicas: 1, rtt_ms: [12, 70, 62]}
duration_s: 120
catalog: {keys: 100000}
traffic:
  - {kind: standard, reads_per_s: 50000, writes_per_s: 1500}
  - {kind: sessions, reads_per_s: 100, writes_per_s: 50, keys: 50, delete_percent: 10}
limits: {error_percent: 0}
