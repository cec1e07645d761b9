# The standard mix on the headline geometry. Versions of Currant are compared on this run.
cluster:
  shards: 2
  rtt_ms: [12, 70, 62]
catalog:
  keys: 1000000
warm_up_s: 20
duration_s: 60
confidence: 0.999
traffic:
  - kind: standard
    reads_per_s: 100000
    writes_per_s: 3000
limits:
  read_p99_ms: 10
  error_percent: 0.01
