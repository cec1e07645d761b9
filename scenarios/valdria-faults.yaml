# valdria.yaml through a sale, a freeze and a lost machine, which are caused from outside.
# Plain reads do not fail over, so those of a faulty voter's keys fail.
cluster: {shards: 4, read_replicas: 1}
catalog: {keys: 400000000, value_format: json}
near_cache_mb: 256
stock_routing: slot
warm_up_s: 60
duration_s: 480
traffic:
  - {kind: standard, reads_per_s: 1800000, writes_per_s: 60000, ramp_s: 20}
  - {kind: standard, name: plain, client: shared, reads_per_s: 200000, writes_per_s: 0, ramp_s: 20}
  - {kind: checkout, start_s: 10, duration_s: 30, stock: 120000, writes_per_s: 5000, reads_per_s: 100000}
faults:
  - {kind: declared, node: c0, start_s: 49.8, duration_s: 20.2}
  - {kind: declared, node: c1, start_s: 90, duration_s: 380}
