# 48 nodes on one machine: a flash sale, and a freeze of a far and of a near node. Needs about 24 cores and 64 GiB.
cluster: {shards: 16, rtt_ms: [12, 70, 62], loss_percent: 0.1}
warm_up_s: 30
duration_s: 70
compare_replicas: true
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: sale, start_s: 10, duration_s: 25, first_rank: 5000, writes_per_s: 5000, read_percent: 20}
faults:
  - {kind: pause, node: c0, start_s: 22, duration_s: 8}
  - {kind: pause, node: a1, start_s: 45, duration_s: 8}
