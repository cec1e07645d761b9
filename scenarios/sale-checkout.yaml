# A sale of 5,000 decrements a second starts at once, on nodes that have never seen an update.
cluster: {shards: 1, read_replicas: 1, rtt_ms: [12, 70, 62], loss_percent: 0.1}
catalog: {keys: 1000000, value_format: json}
duration_s: 30
traffic:
  - {kind: standard, reads_per_s: 250000, writes_per_s: 7500, ramp_s: 10}
  - {kind: checkout, start_s: 10, stock: 80000, writes_per_s: 5000, reads_per_s: 25000}
limits: {unsold_units: 0}
