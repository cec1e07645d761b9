# During a sale, a near and a far read replica are frozen, killed, given a slow disk and wiped, one at a
# time. Run it with benchmarks/outage/run.sh.
cluster: {shards: 1, read_replicas: 1, rtt_ms: [12, 70, 62], loss_percent: 1}
duration_s: 20
compare_replicas: true
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
  - {kind: sale, first_rank: 5000, writes_per_s: 5000, read_percent: 20}
  - {kind: sessions, reads_per_s: 400, writes_per_s: 200, keys: 50, delete_percent: 10}
  - {kind: sessions, name: own-key, reads_per_s: 400, writes_per_s: 200, keys: 10000}
faults:
  - kind: sequence
    start_s: 10
    gap_s: 1
    faults:
      - {kind: pause, node: a0-r1, duration_s: 8}
      - {kind: pause, node: c0-r1, duration_s: 8}
      - {kind: slow_disk, node: a0-r1, duration_s: 8}
      - {kind: slow_disk, node: c0-r1, duration_s: 8}
      - {kind: kill, node: a0-r1, duration_s: 3}
      - {kind: kill, node: c0-r1, duration_s: 3}
      - {kind: wipe, node: a0-r1}
      - {kind: wipe, node: c0-r1}
