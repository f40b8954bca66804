# Run with: promtool test rules alerts_test.yml
# Each case asks which alerts fire, of them all, so that one too many fails it too.
rule_files: [alerts.yml]

tests:
  - name: a proof alerts at once, once for two gateways, and until eviction
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerwatch"}', values: 1x20}
      - {series: 'ledgerwatch_server_state{instance="a", server="s1", firm="f1", state="exposed"}', values: 0 0 1x18}
      - {series: 'ledgerwatch_server_state{instance="b", server="s1", firm="f1", state="exposed"}', values: 0 0 0 1x17}
      - {series: 'ledgerwatch_server_reachable{instance="a", server="s1", firm="f1"}', values: 1 1 0x18}
      - {series: 'ledgerwatch_server_evicted{instance="a", server="s1", firm="f1"}', values: 0x10 1x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: LedgerwatchServerExposed
        exp_alerts:
          - exp_labels: {server: s1, firm: f1, severity: critical}
            exp_annotations:
              summary: There is a proof against s1 of f1.
              action: Save the proof from the console, and have the firms evict the server.
    promql_expr_test:
      - {expr: &firing 'count by (alertname, server) (ALERTS{alertstate="firing"})', eval_time: 1m}
      - {expr: *firing, eval_time: 10m, exp_samples: [{labels: '{alertname="LedgerwatchServerExposed", server="s1"}', value: 1}]}
      - {expr: *firing, eval_time: 18m}

  - name: suspicion and silence alert only if they last
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerwatch"}', values: 1x10}
      - {series: 'ledgerwatch_server_state{server="s1", state="suspected"}', values: 1 1 0x8}
      - {series: 'ledgerwatch_server_state{server="s2", state="suspected"}', values: 1x10}
      - {series: 'ledgerwatch_server_reachable{server="s2"}', values: 0x10}
      - {series: 'ledgerwatch_server_reachable{server="s3"}', values: 0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m}
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="LedgerwatchServerSuspected", server="s2"}', value: 1}
          - {labels: '{alertname="LedgerwatchServerUnreachable", server="s3"}', value: 1}

  - name: a server without time
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerwatch"}', values: 1x10}
      - {series: 'ledgerwatch_server_no_time_seconds{server="s1", firm="f1"}', values: 0 5 65 0}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m}
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="LedgerwatchServerHasNoTime", server="s1"}', value: 1}]}
      - {expr: *firing, eval_time: 3m}

  - name: audit lag
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerwatch"}', values: 1x10}
      - {series: ledgerwatch_audit_lag_seconds, values: 2 90 2 59 59 70 130}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m}
      - {expr: *firing, eval_time: 4m}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="LedgerwatchAuditBehind"}', value: 1}]}

  - name: stopped shards alert if that lasts
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerwatch"}', values: 1x10}
      - {series: ledgerwatch_shards, values: 64x5}
      - {series: ledgerwatch_shards_serving, values: 60 60 60 64x2}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m}
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="LedgerwatchShardsNotServing"}', value: 1}]}
      - {expr: *firing, eval_time: 4m}

  - name: the council warns before it loses its quorum
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerwatch"}', values: 1x40}
      - {series: ledgerwatch_council_quorum, values: 6x40}
      - {series: ledgerwatch_council_voting, values: 7x9 6x9 0x9 8x9}
    promql_expr_test:
      - {expr: *firing, eval_time: 12m}
      - {expr: *firing, eval_time: 16m, exp_samples: [{labels: '{alertname="LedgerwatchCouncilHasNoneToSpare"}', value: 1}]}
      - {expr: *firing, eval_time: 22m, exp_samples: [{labels: '{alertname="LedgerwatchCouncilHasNoQuorum"}', value: 1}]}
      - {expr: *firing, eval_time: 31m}

  - name: a new admission of loss alerts for an hour
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerwatch"}', values: 1x80}
      - {series: 'ledgerwatch_server_admitted_losses{server="s1"}', values: 0x4 2x75}
      - {series: 'ledgerwatch_server_admitted_losses{server="s2"}', values: 3x80}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m}
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="LedgerwatchServerAdmitsLoss", server="s1"}', value: 1}
      - {expr: *firing, eval_time: 70m}

  - name: a salvage file, until it is signed off
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerwatch"}', values: 1x20}
      - {series: 'ledgerwatch_server_salvage_files{server="s1"}', values: 1x9 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="LedgerwatchWritesSalvaged", server="s1"}', value: 1}
      - {expr: *firing, eval_time: 15m}

  - name: an archive that lags, one with a new gap, one with an old gap, and a server with none
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerwatch"}', values: 1x80}
      - {series: 'ledgerwatch_server_archive_lag_seconds{server="s1"}', values: 1x4 100x10 1x65}
      - {series: 'ledgerwatch_server_archive_gaps{server="s2"}', values: 0x4 1x75}
      - {series: 'ledgerwatch_server_archive_gaps{server="s3"}', values: 2x80}
      - {series: 'ledgerwatch_server_has_archive{server="s4"}', values: 0x80}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="LedgerwatchArchiveLags", server="s1"}', value: 1}
          - {labels: '{alertname="LedgerwatchArchiveHasNewGap", server="s2"}', value: 1}
      - expr: *firing
        eval_time: 75m
        exp_samples:
          - {labels: '{alertname="LedgerwatchNoArchive", server="s4"}', value: 1}

  - name: a disk that is low, one that is filling, and one that has room to fill
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerwatch"}', values: 1x40}
      - {series: 'ledgerwatch_server_disk_free_bytes{server="s1"}', values: 100x40}
      - {series: 'ledgerwatch_server_disk_free_bytes{server="s2"}', values: 390-2x40}
      - {series: 'ledgerwatch_server_disk_free_bytes{server="s3"}', values: 900-5x40}
      - {series: 'ledgerwatch_server_disk_size_bytes{server="s1"}', values: 1000x40}
      - {series: 'ledgerwatch_server_disk_size_bytes{server="s2"}', values: 1000x40}
      - {series: 'ledgerwatch_server_disk_size_bytes{server="s3"}', values: 1000x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LedgerwatchDiskLow", server="s1"}', value: 1}
          - {labels: '{alertname="LedgerwatchDiskFilling", server="s2"}', value: 1}

  - name: conflicts are no failures, and refusals are
    interval: 1m
    input_series:
      - {series: 'up{job="ledgerwatch"}', values: 1x20}
      - {series: 'ledgerwatch_operations_total{outcome="conflict"}', values: 0+100x20}
      - {series: 'ledgerwatch_operations_total{outcome="refused"}', values: 0x10 0+10x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 10m}
      - {expr: *firing, eval_time: 20m, exp_samples: [{labels: '{alertname="LedgerwatchOperationsFailing"}', value: 1}]}

  - name: no gateway
    interval: 1m
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: [{labels: '{alertname="LedgerwatchGatewayDown"}', value: 1}]}
