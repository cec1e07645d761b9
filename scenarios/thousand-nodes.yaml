# The main job on 939 nodes, for a cluster on separate machines. See journal/many-nodes-results.md.
# With --seed 1, the sale key is in the 13th most read shard. The faults are injected from outside.
cluster: {shards: 313, loss_percent: 0.1}
catalog: {keys: 100000000}
warm_up_s: 80
duration_s: 200
compare_replicas: true
traffic:
  - {kind: standard, reads_per_s: 2000000, writes_per_s: 60000, ramp_s: 60}
  - {kind: sale, start_s: 50, duration_s: 20, first_rank: 5061, writes_per_s: 5000, reads_per_s: 100000}
faults:
  - {kind: declared, node: c110, start_s: 89.8, duration_s: 10.2}
  - {kind: declared, node: a0, start_s: 109.5, duration_s: 70.5}
  - {kind: declared, node: b33, start_s: 109.5, duration_s: 70.5}
  - {kind: declared, node: c70, start_s: 109.5, duration_s: 70.5}
  - {kind: declared, node: a104, start_s: 109.5, duration_s: 70.5}
  - {kind: declared, node: b138, start_s: 109.5, duration_s: 70.5}
  - {kind: declared, node: c172, start_s: 109.5, duration_s: 70.5}
  - {kind: declared, node: a205, start_s: 109.5, duration_s: 70.5}
  - {kind: declared, node: b241, start_s: 109.5, duration_s: 70.5}
  - {kind: declared, node: c277, start_s: 109.5, duration_s: 70.5}
