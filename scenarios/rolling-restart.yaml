# During a sale, every voter and read replica is stopped and started in turn.
cluster: {shards: 1, read_replicas: 1, rtt_ms: [12, 70, 62], loss_percent: 1}
duration_s: 20
compare_replicas: true
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
  - {kind: sale, first_rank: 5000, writes_per_s: 5000, read_percent: 20}
  - {kind: sessions, reads_per_s: 400, writes_per_s: 200, keys: 50, delete_percent: 10}
  - {kind: sessions, name: own-key, reads_per_s: 400, writes_per_s: 200, keys: 10000}
faults:
  - {kind: rolling_restart, start_s: 10}
