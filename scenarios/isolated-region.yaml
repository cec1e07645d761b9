# The far region is cut off for ten minutes at peak, and then catches up. Its clients send reads with
# FALLBACK 5 beside default reads, which must fail. The other regions take all writes.
cluster: {shards: 2, read_replicas: 1, rtt_ms: [12, 70, 62]}
catalog: {keys: 1000000}
warm_up_s: 60
duration_s: 690
traffic:
  - {kind: standard, name: fallback, reads_per_s: 400000, writes_per_s: 15000, write_regions: [a, b], fallback_ms: 5}
  - {kind: standard, name: default, reads_per_s: 100000, writes_per_s: 0}
  # These sessions bring tokens from the other regions, so their failures are permitted.
  - {kind: sessions, reads_per_s: 300, writes_per_s: 100, keys: 50, fallback_ms: 5}
faults:
  - {kind: cut, regions: [a, c], start_s: 30, duration_s: 600}
  - {kind: cut, regions: [b, c], start_s: 30, duration_s: 600}
