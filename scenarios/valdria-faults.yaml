# valdria-one-region.yaml through a rebuild, a sale, a freeze and three crashes, caused from outside.
# In the catalog of --seed 1, shards 1 and 8 to 11 are the busiest.
cluster: {shards: 12, read_replicas: 1}
catalog: {keys: 400000000}
near_cache_mb: 256
warm_up_s: 60
duration_s: 350
traffic:
  - {kind: standard, reads_per_s: 666667, writes_per_s: 60000, read_regions: [c], write_regions: [c]}
  - {kind: sale, start_s: 210, duration_s: 30, first_rank: 5061, writes_per_s: 5000, reads_per_s: 33333, read_regions: [c], write_regions: [c]}
faults:
  - {kind: declared, node: c6, start_s: 0, duration_s: 190}
  - {kind: declared, node: c10, start_s: 250, duration_s: 10}
  - {kind: declared, node: c9, start_s: 270, duration_s: 70}
  - {kind: declared, node: a1, start_s: 270, duration_s: 70}
  - {kind: declared, node: b8, start_s: 270, duration_s: 70}
