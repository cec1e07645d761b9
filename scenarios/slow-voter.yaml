# At one shard's peak load and during a sale, the far voter is starved of CPU time, paused repeatedly,
# frozen, given a slow disk and restarted, in turn. Run it with benchmarks/outage/run.sh, also with
# --read-replicas 0. For plain reads, add --client shared (or pool) --stock-routing read_replica.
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
  - {kind: starve, node: c0, start_s: 10, duration_s: 8}
  - {kind: repeated_pause, node: c0, start_s: 20, duration_s: 8}
  - {kind: pause, node: c0, start_s: 30, duration_s: 8}
  - {kind: slow_disk, node: c0, start_s: 41, duration_s: 7}
  - {kind: kill, node: c0, start_s: 50}
