# Grows from 2 to 3 shards and shrinks back, with a flash sale on a moving slot. Needs about 25 GB
# of disk.
cluster: {shards: 2, rtt_ms: [12, 70, 62]}
catalog: {keys: 20000000}
duration_s: 90
compare_replicas: true
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: sale, first_rank: 5000, writes_per_s: 5000, read_percent: 20}
faults:
  - {kind: reshard, start_s: 10, shards: [3, 2], gap_s: 10}
limits: {error_percent: 0, write_max_ms: 1000}
