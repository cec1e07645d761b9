# valdria.yaml through a sale, a freeze, three crashes and a lost machine, caused from outside.
# In the catalog of --seed 1, shard 6 is the busiest, then 5 and 7. The sale key is in shard 2.
cluster: {shards: 8, read_replicas: 1}
catalog: {keys: 400000000}
near_cache_mb: 256
warm_up_s: 50
duration_s: 360
traffic:
  - {kind: standard, reads_per_s: 2000000, writes_per_s: 60000, ramp_s: 20}
  - {kind: sale, start_s: 10, duration_s: 30, first_rank: 5061, writes_per_s: 5000, reads_per_s: 100000}
faults:
  - {kind: declared, node: c6, start_s: 49.8, duration_s: 10.2}
  - {kind: declared, node: a5, start_s: 69.8, duration_s: 70.2}
  - {kind: declared, node: b0, start_s: 69.8, duration_s: 70.2}
  - {kind: declared, node: c7, start_s: 69.8, duration_s: 70.2}
  - {kind: declared, node: c1, start_s: 150, duration_s: 200}
