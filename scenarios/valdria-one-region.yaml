# The main job with only the far region's clients, which send all writes. See docs/scale.md.
cluster: {shards: 12, read_replicas: 1}
catalog: {keys: 400000000}
near_cache_mb: 256
warm_up_s: 90
duration_s: 600
traffic:
  - {kind: standard, reads_per_s: 666667, writes_per_s: 60000, read_regions: [c], write_regions: [c]}
