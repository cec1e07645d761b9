# An hour of random kills, pauses, wipes, old disks and link faults, up to two at once. Run it also
# with --set ack_hold=off. It tests promises and availability, and reports latency.
cluster: {shards: 2, rtt_ms: [12, 70, 62]}
duration_s: 3600
compare_replicas: true
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000, delete_percent: 2}
  - {kind: sessions, reads_per_s: 400, writes_per_s: 200, keys: 50, delete_percent: 10, confidence: 0}
faults:
  - {kind: random, mean_gap_s: 15, max_fault_s: 10, concurrency: 2}
limits: {read_p99_ms: "off", fault_read_p99_ms: "off"}
