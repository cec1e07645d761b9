# The standard mix with every read by quorum, for comparison.
cluster: {shards: 2, rtt_ms: [12, 70, 62], settings: {ack_hold: "off"}}
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000, quorum: true}
limits: {read_p99_ms: "off"}
