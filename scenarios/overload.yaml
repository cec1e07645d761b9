# Load rises in steps, stays at the highest for 60 s, and falls. The highest must be twice the peak
# goodput: raise the rates if the report says that it is not. The nodes have one I/O thread each,
# so that they saturate before the generator does.
cluster: {shards: 1, rtt_ms: [12, 70, 62], settings: {io_threads: 1}}
duration_s: 130
traffic:
  - {kind: standard, reads_per_s: 100000, writes_per_s: 3000}
  - {kind: standard, name: surge, start_s: 10, duration_s: 90, reads_per_s: 200000}
  - {kind: standard, name: surge, start_s: 20, duration_s: 80, reads_per_s: 300000}
  - {kind: standard, name: surge, start_s: 30, duration_s: 70, reads_per_s: 600000}
  - {kind: standard, name: surge, start_s: 40, duration_s: 60, reads_per_s: 1200000}
faults:
  - {kind: declared, start_s: 10, duration_s: 95}
limits: {min_goodput_percent: 80}
