# Three regions decrement one stock counter 20,000 times a second until it is sold out.
cluster: {shards: 1, rtt_ms: [12, 70, 62]}
catalog: {keys: 100000}
duration_s: 40
traffic:
  - {kind: checkout, stock: 1000000, writes_per_s: 20000, reads_per_s: 20000, ramp_s: 15}
  - {kind: standard, reads_per_s: 50000}
limits: {write_p50_ms: 220, unsold_units: 0}
