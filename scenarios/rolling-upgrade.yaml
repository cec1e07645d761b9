# Every node goes from the previous release to this one, back and forward again; then the upgrade is finalized.
# Set PREVIOUS_RELEASE_LIB to the lib directory of the previous release's archive.
cluster: {shards: 1, read_replicas: 1, rtt_ms: [12, 70, 62], loss_percent: 1}
duration_s: 20
compare_replicas: true
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
  - {kind: sessions, reads_per_s: 400, writes_per_s: 200, keys: 50, delete_percent: 10}
faults:
  - {kind: rolling_upgrade, start_s: 10}
