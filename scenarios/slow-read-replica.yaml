# As slow-voter.yaml, with the faults at a near read replica. Run it with benchmarks/outage/run.sh.
cluster: {shards: 1, read_replicas: 1, rtt_ms: [12, 70, 62], jitter_ms: 2, loss_percent: 0.1}
catalog: {keys: 200000}
warm_up_s: 15
duration_s: 70
traffic:
  - {kind: standard, reads_per_s: 250000, writes_per_s: 0}
  - {kind: sale, first_rank: 5000, reads_per_s: 12000}
  - {kind: standard, client: java, writes_per_s: 7500}
  - {kind: sale, client: java, first_rank: 5000, writes_per_s: 5000}
faults:
  - {kind: starve, node: a0-r1, start_s: 10, duration_s: 8}
  - {kind: repeated_pause, node: a0-r1, start_s: 20, duration_s: 8}
  - {kind: pause, node: a0-r1, start_s: 30, duration_s: 8}
  - {kind: slow_disk, node: a0-r1, start_s: 41, duration_s: 7}
  - {kind: kill, node: a0-r1, start_s: 50}
