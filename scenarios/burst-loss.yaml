# Both links of the far region lose packets in bursts during a sale.
cluster: {shards: 2, rtt_ms: [12, 70, 62], loss_percent: 1}
traffic:
  - {kind: standard, reads_per_s: 200000, writes_per_s: 6000}
  - {kind: sale, start_s: 20, duration_s: 20, first_rank: 5000, writes_per_s: 5000, read_percent: 20}
faults:
  - {kind: link, regions: [a, c], start_s: 15, duration_s: 30, loss_percent: 5, loss_burst_packets: 20}
  - {kind: link, regions: [b, c], start_s: 15, duration_s: 30, loss_percent: 5, loss_burst_packets: 20}
limits: {stale_budget_percent: 50}
