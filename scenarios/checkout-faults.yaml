# A stock counter sells out while each voter fails in turn and a link is cut.
cluster: {shards: 1, rtt_ms: [12, 70, 62], loss_percent: 1}
catalog: {keys: 10000}
duration_s: 100
compare_replicas: true
traffic:
  - {kind: checkout, stock: 2000000, writes_per_s: 20000, reads_per_s: 20000, ramp_s: 15}
faults:
  - {kind: cut, regions: [a, b], start_s: 3, duration_s: 5}
  - kind: sequence
    start_s: 15
    gap_s: 5
    faults:
      - {kind: kill, node: b0, duration_s: 5}
      - {kind: pause, node: b0, duration_s: 8}
      - {kind: wipe, node: a0, duration_s: 2}
      - {kind: kill, node: c0, duration_s: 2}
limits: {unsold_units: 0}
