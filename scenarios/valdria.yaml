# The main job at its real size, for a cluster on separate machines. See docs/scale.md.
cluster: {shards: 4, read_replicas: 1}
catalog: {keys: 400000000, value_format: json}
near_cache_mb: 256
stock_routing: slot
warm_up_s: 60
duration_s: 600
traffic:
  - {kind: standard, reads_per_s: 1800000, writes_per_s: 60000, ramp_s: 20}
  - {kind: standard, name: plain, client: shared, reads_per_s: 200000, writes_per_s: 0, ramp_s: 20}
