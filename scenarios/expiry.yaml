# 5,000 keys expire each second. The most read of them does so every 3 seconds.
cluster: {shards: 1, rtt_ms: [12, 70, 62]}
catalog: {keys: 100000}
duration_s: 20
traffic:
  - {kind: expiry, keys: 15000, writes_per_s: 5000, reads_per_s: 20000, ramp_s: 15}
limits: {read_p99_ms: 10}
