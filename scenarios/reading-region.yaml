# During a sale, region d gets a read replica, keeps reading while voter a0 is dead, and is removed
# again. Its clients run throughout; without a local copy, their limit includes one round trip.
cluster: {shards: 1, empty_regions: 1, rtt_ms: [12, 70, 80, 62, 85, 140]}
duration_s: 90
compare_replicas: true
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
  - {kind: sale, first_rank: 5000, writes_per_s: 5000, read_percent: 20}
  - {kind: sessions, reads_per_s: 400, writes_per_s: 200, keys: 50, delete_percent: 10}
faults:
  - {kind: reading_region, region: d, start_s: 10, duration_s: 60}
  - {kind: kill, node: a0, start_s: 55, duration_s: 8}
limits: {error_percent: 0}
