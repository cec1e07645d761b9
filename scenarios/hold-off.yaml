# The standard mix without the hold. The far region estimates what its error budget allows, and waits otherwise.
cluster: {shards: 2, rtt_ms: [12, 70, 62], settings: {ack_hold: "off"}}
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
limits: {read_p99_ms: "off", min_far_estimate_percent: 0.5}
