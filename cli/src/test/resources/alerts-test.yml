# For "promtool test rules": each alert fires for a faulty node and not for a healthy one.
rule_files:
  - ../../../../deploy/alerts.yml
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'currant_read_replicas_unreachable{instance="healthy"}', values: 0+0x30}
      - {series: 'currant_read_replicas_unreachable{instance="faulty"}', values: 1+0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantReadReplicaUnreachable",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="currant",instance="healthy"}', values: 1+0x30}
      - {series: 'up{job="currant",instance="faulty"}', values: 0+0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantNodeDown",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_ready{instance="healthy"}', values: 1+0x30}
      - {series: 'currant_ready{instance="faulty"}', values: 0+0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantNodeNotReady",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_peer_reachable{instance="healthy"}', values: 1+0x30}
      - {series: 'currant_peer_reachable{instance="faulty"}', values: 0+0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantPeerUnreachable",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_peer_reachable{peer_region="b",instance="healthy"}', values: 1+0x30}
      - {series: 'currant_peer_reachable{peer_region="b",instance="faulty"}', values: 0+0x30}
      - {series: 'currant_peer_reachable{peer_region="c",instance="healthy"}', values: 0+0x30}
      - {series: 'currant_peer_reachable{peer_region="c",instance="faulty"}', values: 0+0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantNodeIsolated",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_request_duration_seconds_bucket{operation="read",le="0.01",instance="healthy"}', values: 0+995x30}
      - {series: 'currant_request_duration_seconds_bucket{operation="read",le="0.01",instance="faulty"}', values: 0+980x30}
      - {series: 'currant_request_duration_seconds_count{operation="read",instance="healthy"}', values: 0+1000x30}
      - {series: 'currant_request_duration_seconds_count{operation="read",instance="faulty"}', values: 0+1000x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantReadsSlow",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_request_errors_total{code="BUSY",instance="healthy"}', values: 0+5x30}
      - {series: 'currant_request_errors_total{code="BUSY",instance="faulty"}', values: 0+20x30}
      - {series: 'currant_request_errors_total{code="ERR",instance="healthy"}', values: 0+500x30}
      - {series: 'currant_request_errors_total{code="ERR",instance="faulty"}', values: 0+500x30}
      - {series: 'currant_request_duration_seconds_count{instance="healthy"}', values: 0+1000x30}
      - {series: 'currant_request_duration_seconds_count{instance="faulty"}', values: 0+1000x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantRequestsFailing",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_reads_refused_total{instance="healthy"}', values: 0+5x30}
      - {series: 'currant_reads_refused_total{instance="faulty"}', values: 0+20x30}
      - {series: 'currant_reads_total{path="watermark",instance="healthy"}', values: 0+1000x30}
      - {series: 'currant_reads_total{path="watermark",instance="faulty"}', values: 0+1000x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantEscalationsHigh",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_reads_audited_stale_total{instance="healthy"}', values: 0+4x30}
      - {series: 'currant_reads_audited_stale_total{instance="faulty"}', values: 0+6x30}
      - {series: 'currant_reads_total{path="estimate",instance="healthy"}', values: 0+10000x30}
      - {series: 'currant_reads_total{path="estimate",instance="faulty"}', values: 0+10000x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantStaleBudgetBurning",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_peer_hold_seconds{instance="healthy"}', values: 0.045+0x30}
      - {series: 'currant_peer_hold_seconds{instance="faulty"}', values: 0.07+0x30}
      - {series: 'currant_peer_round_trip_seconds{instance="healthy"}', values: 0.07+0x30}
      - {series: 'currant_peer_round_trip_seconds{instance="faulty"}', values: 0.07+0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantHoldHigh",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_disk_free_bytes{instance="healthy"}', values: 20+0x30}
      - {series: 'currant_disk_free_bytes{instance="faulty"}', values: 10+0x30}
      - {series: 'currant_disk_size_bytes{instance="healthy"}', values: 100+0x30}
      - {series: 'currant_disk_size_bytes{instance="faulty"}', values: 100+0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantDiskNearlyFull",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_replica_restarts_total{instance="healthy"}', values: 1+0x30}
      - {series: 'currant_replica_restarts_total{instance="faulty"}', values: 0+1x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantReplicaRestarted",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_credentials_reload_failed{instance="healthy"}', values: 0+0x30}
      - {series: 'currant_credentials_reload_failed{instance="faulty"}', values: 1+0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantCredentialsInvalid",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'currant_certificate_expiry_timestamp_seconds{instance="healthy"}', values: 2000000+0x30}
      - {series: 'currant_certificate_expiry_timestamp_seconds{instance="faulty"}', values: 1000000+0x30}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurrantCertificateExpiring",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="faulty"}', value: 1}]
