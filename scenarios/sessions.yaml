# Sessions that change region with every request, at p = 0, with deletes and without the hold: only
# their tokens keep them from going backwards.
cluster: {shards: 2, rtt_ms: [12, 70, 62], settings: {ack_hold: "off"}}
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000, delete_percent: 5}
  - {kind: sessions, reads_per_s: 400, writes_per_s: 200, keys: 50, delete_percent: 10, confidence: 0}
limits: {read_p99_ms: "off"}
