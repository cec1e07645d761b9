# Takes the first replica's answer without the hold. It passes only if a window has more stale
# reads than p = 0.999 allows, which shows that the checker sees staleness.
cluster: {shards: 2, rtt_ms: [12, 70, 62], settings: {ack_hold: "off"}}
confidence: 0
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
limits: {min_worst_window_stale_reads: 101}
