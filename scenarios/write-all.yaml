# The standard mix with W = 3 and first-replica reads, for comparison.
cluster: {shards: 2, rtt_ms: [12, 70, 62], settings: {write_quorum: 3}}
confidence: 0
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
