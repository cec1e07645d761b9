# The main job at its real size, for a cluster on separate machines. See docs/scale.md.
cluster: {shards: 8, read_replicas: 1}
catalog: {keys: 400000000}
near_cache_mb: 256
warm_up_s: 60
duration_s: 600
traffic:
  - {kind: standard, reads_per_s: 2000000, writes_per_s: 60000, ramp_s: 20}
