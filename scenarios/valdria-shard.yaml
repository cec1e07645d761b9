# One of the four shards of valdria.yaml at its full rate and size, for separate machines.
cluster: {shards: 1, read_replicas: 1}
catalog: {keys: 100000000, value_format: json}
near_cache_mb: 256
stock_routing: slot
warm_up_s: 60
duration_s: 120
traffic:
  - {kind: standard, reads_per_s: 450000, writes_per_s: 15000, ramp_s: 20}
  - {kind: standard, name: plain, client: shared, reads_per_s: 50000, writes_per_s: 0, ramp_s: 20}
