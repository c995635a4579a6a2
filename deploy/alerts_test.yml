# promtool test rules deploy/alerts_test.yml
# Each test has series that must fire an alert, beside healthy ones that must not.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: reservations
    interval: 15s
    input_series:
      - {series: 'pomona_settlement_stall_seconds{group="unsettled",instance="a"}', values: 0+15x20}
      - {series: 'pomona_settlement_stall_seconds{group="unsettled",instance="partitioned"}', values: 0x20}
      - {series: 'pomona_replica_leader{group="unsettled",instance="a"}', values: 1x20}
      - {series: 'pomona_replica_leader{group="busy",instance="a"}', values: 1x20}
      - {series: 'pomona_replica_leader{group="busy",instance="partitioned"}', values: 0x20}
      - {series: 'pomona_settlement_stall_seconds{group="busy",instance="a"}', values: 0x20}
      - {series: 'pomona_settlement_stall_seconds{group="busy",instance="partitioned"}', values: 0+15x20}
      - {series: 'pomona_undecided_reservations{group="busy",instance="a"}', values: 9x20}
      - {series: 'pomona_decision_clock_seconds{group="busy",instance="a"}', values: 0+15x20}
      - {series: 'pomona_decision_clock_seconds{group="busy",instance="partitioned"}', values: 7x20}
      - {series: 'pomona_undecided_reservations{group="frozen",instance="a"}', values: 1x20}
      - {series: 'pomona_decision_clock_seconds{group="frozen",instance="a"}', values: 7x20}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="PomonaReservationStuck",group="unsettled"}', value: 1}
          - {labels: '{alertname="PomonaReservationStuck",group="frozen"}', value: 1}

  - name: divergence
    interval: 15s
    input_series:
      - {series: 'pomona_replica_diverged{group="stopped"}', values: 1x20}
      - {series: 'pomona_replica_diverged{group="sound"}', values: 0x20}
      - {series: 'pomona_replica_state_mismatches_total{group="tied"}', values: 0x5 1x15}
      - {series: 'pomona_replica_state_mismatches_total{group="sound"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="PomonaReplicaDiverged",group="stopped"}', value: 1}
          - {labels: '{alertname="PomonaReplicaDiverged",group="tied"}', value: 1}

  - name: groups
    interval: 15s
    input_series:
      - {series: 'pomona_replica_leader{group="lost",instance="a"}', values: 1 0x60}
      - {series: 'pomona_replica_leader{group="elected",instance="a"}', values: 1 0x60}
      - {series: 'pomona_replica_leader{group="elected",instance="b"}', values: 0 0 1x59}
      - {series: 'pomona_group_inactive_replicas{group="degraded",instance="b"}', values: 1x60}
      - {series: 'pomona_group_inactive_replicas{group="elected",instance="b"}', values: 1x20 0x40}
      - {series: 'pomona_replica_leader{group="idle",instance="b"}', values: 1x60}
      - {series: 'pomona_aggregator_leases{group="idle",instance="b"}', values: 0x60}
      - {series: 'pomona_aggregator_leases{group="elected",instance="b"}', values: 2x60}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 45s
        exp_samples:
          - {labels: '{alertname="PomonaQuorumLost",group="lost"}', value: 1}
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="PomonaQuorumLost",group="lost"}', value: 1}
          - {labels: '{alertname="PomonaReplicaInactive",group="degraded"}', value: 1}
          - {labels: '{alertname="PomonaNoAggregator",group="idle"}', value: 1}

  - name: outages
    interval: 15s
    input_series:
      - {series: 'pomona_replica_leader{group="down",instance="a"}', values: 1 1 stale}
      - {series: 'pomona_replica_leader{group="down",instance="b"}', values: 0 0 stale}
      - {series: 'pomona_replica_leader{group="idle",instance="down"}', values: 1 1 stale}
      - {series: 'pomona_replica_leader{group="idle",instance="a"}', values: 0 0 1x240}
      - {series: 'pomona_replica_leader{group="idle",instance="partitioned"}', values: 0x240}
      - {series: 'pomona_aggregator_leases{group="idle",instance="a"}', values: 1 0x240}
      - {series: 'pomona_aggregator_leases{group="idle",instance="partitioned"}', values: 1x240}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="PomonaQuorumLost",group="down"}', value: 1}
          - {labels: '{alertname="PomonaNoAggregator",group="idle"}', value: 1}

  - name: processes
    interval: 1m
    input_series:
      - {series: 'pomona_disk_size_bytes{instance="full"}', values: 1000x30}
      - {series: 'pomona_disk_available_bytes{instance="full"}', values: 90x30}
      - {series: 'pomona_disk_size_bytes{instance="filling"}', values: 1000x30}
      - {series: 'pomona_disk_available_bytes{instance="filling"}', values: 390-1x30}
      - {series: 'pomona_disk_size_bytes{instance="healthy"}', values: 1000x30}
      - {series: 'pomona_disk_available_bytes{instance="healthy"}', values: 300x30}
      - {series: 'pomona_certificate_expiry_timestamp_seconds{instance="expiring"}', values: 1123200x30}
      - {series: 'pomona_certificate_expiry_timestamp_seconds{instance="healthy"}', values: 1296000x30}
      - {series: 'pomona_attempts_total{instance="failed",result="unmask_failed"}', values: 0x10 1x20}
      - {series: 'pomona_attempts_total{instance="healthy",result="released"}', values: 0+1x30}
      - {series: 'pomona_attempts_total{instance="healthy",result="no_trustee_quorum"}', values: 0x10 1x20}
      - {series: 'pomona_attempts_total{instance="no-quorum",result="released"}', values: 0+1x5 5x24}
      - {series: 'pomona_attempts_total{instance="no-quorum",result="no_trustee_quorum"}', values: 0x5 1+1x24}
      - {series: 'pomona_admission_refusals_total{instance="busy",method="OpenAttempt",resource="disk"}', values: 0+1x30}
      - {series: 'pomona_admission_refusals_total{instance="healthy",method="GetModel",resource="cpu"}', values: 0x17 9x12}
      - {series: 'up{job="pomona",instance="down"}', values: 0x30}
      - {series: 'up{job="pomona",instance="healthy"}', values: 1x30}
      - {series: 'pomona_ready{instance="recovering"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PomonaDiskFilling",instance="full"}', value: 1}
          - {labels: '{alertname="PomonaDiskFilling",instance="filling"}', value: 1}
          - {labels: '{alertname="PomonaCertificateExpiring",instance="expiring"}', value: 1}
          - {labels: '{alertname="PomonaRoundNotUnmasked",instance="failed"}', value: 1}
          - {labels: '{alertname="PomonaTrusteeQuorumLost",instance="no-quorum"}', value: 1}
          - {labels: '{alertname="PomonaOverloaded",instance="busy"}', value: 1}
          - {labels: '{alertname="PomonaProcessDown",instance="down"}', value: 1}
          - {labels: '{alertname="PomonaProcessDown",instance="recovering"}', value: 1}

  - name: releases
    interval: 15s
    input_series:
      # One release is delayed for 2 minutes. From minute 10, another moves between the aggregators.
      - {series: 'pomona_delayed_releases{instance="a"}', values: 1x7 0x31 1x7 0x40}
      - {series: 'pomona_delayed_releases{instance="b"}', values: 0x48 1x40}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[10m])
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="PomonaRoundNotReleased"}', value: 1}

  - name: target labels
    interval: 15s
    input_series:
      # The targets have the labels group, node and role, whose values differ between the nodes.
      - {series: 'pomona_replica_leader{exported_group="lost",group="production",node="a",role="x"}', values: 1 0x60}
      - {series: 'pomona_replica_leader{exported_group="lost",group="canary",node="b"}', values: 0x61}
      - {series: 'pomona_replica_leader{exported_group="led",group="production",node="a",role="x"}', values: 1x61}
      - {series: 'pomona_replica_leader{exported_group="led",group="canary",node="b"}', values: 0x61}
      - {series: 'pomona_replica_leader{group="led",node="c"}', values: 0x61}
      - {series: 'pomona_aggregator_leases{exported_group="led",group="production",node="a",role="x"}', values: 0x61}
      - {series: 'pomona_group_inactive_replicas{exported_group="led",group="production",node="a",role="x"}', values: 1x61}
      - {series: 'pomona_undecided_reservations{exported_group="lost",group="canary",node="b"}', values: 1x61}
      - {series: 'pomona_decision_clock_seconds{exported_group="lost",group="canary",node="b"}', values: 7x61}
      - {series: 'pomona_decision_clock_seconds{exported_group="led",group="canary",node="b"}', values: 0+15x61}
      - {series: 'up{job="ledgers",node="d"}', values: 1 0x60}
      - {series: 'pomona_ready{job="ledgers",node="d"}', values: 1 stale}
      - {series: 'up{job="printers",node="d"}', values: 1 0x60}
    promql_expr_test:
      - expr: count by (alertname, group, job) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="PomonaQuorumLost",group="lost"}', value: 1}
          - {labels: '{alertname="PomonaReservationStuck",group="lost"}', value: 1}
          - {labels: '{alertname="PomonaNoAggregator",group="led"}', value: 1}
          - {labels: '{alertname="PomonaReplicaInactive",group="led"}', value: 1}
          - {labels: '{alertname="PomonaProcessDown",job="ledgers"}', value: 1}

  - name: deployments
    interval: 15s
    input_series:
      - {series: 'pomona_replica_leader{group="catalog",pomona_deployment="production"}', values: 1 0x20}
      - {series: 'pomona_replica_leader{group="catalog",pomona_deployment="staging"}', values: 1x21}
      # During an upgrade, the leader is a node of version 3, or an upgraded one.
      - {series: 'pomona_replica_leader{group="shard 0",instance="a"}', values: 1x21}
      - {series: 'pomona_replica_leader{group="shard 0",instance="b",pomona_deployment="production"}', values: 0x21}
      - {series: 'pomona_replica_leader{group="shard 1",instance="b"}', values: 1 stale}
      - {series: 'pomona_replica_leader{group="shard 1",instance="b",pomona_deployment="production"}', values: _ 1x20}
    promql_expr_test:
      - expr: count by (alertname, group, pomona_deployment) (ALERTS)
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="PomonaQuorumLost",group="catalog",pomona_deployment="production"}', value: 1}

  - name: archive
    interval: 15s
    input_series:
      - {series: 'pomona_archive_unavailable{instance="isolated"}', values: 1x90}
      - {series: 'pomona_archive_unavailable{instance="sound"}', values: 0x90}
      - {series: 'pomona_archive_location_failed{instance="unmounted",archive_location="/a"}', values: 1x90}
      - {series: 'pomona_archive_lag_seconds{instance="unmounted",archive_location="/a"}', values: 0+15x90}
      - {series: 'pomona_archive_lag_seconds{instance="slow",archive_location="/a"}', values: 90x90}
      - {series: 'pomona_archive_location_failed{instance="sound",archive_location="/a"}', values: 0x90}
      - {series: 'pomona_archive_lag_seconds{instance="sound",archive_location="/a"}', values: 0.2x90}
      - {series: 'pomona_archive_incomplete_groups{instance="upgraded"}', values: 2x90}
      - {series: 'pomona_archive_incomplete_groups{instance="sound"}', values: 2 0x90}
      - {series: 'pomona_history_lost_groups{instance="damaged"}', values: 1x90}
      - {series: 'pomona_history_lost_groups{instance="sound"}', values: 0x90}
      - {series: 'pomona_history_failed_groups{instance="unmounted"}', values: 1x90}
      - {series: 'pomona_history_failed_groups{instance="sound"}', values: 1 0x90}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PomonaArchiveUnavailable",instance="isolated"}', value: 1}
          - {labels: '{alertname="PomonaArchiveLocationBehind",instance="unmounted"}', value: 1}
          - {labels: '{alertname="PomonaArchiveLocationBehind",instance="slow"}', value: 1}
          - {labels: '{alertname="PomonaArchiveIncomplete",instance="upgraded"}', value: 1}
          - {labels: '{alertname="PomonaHistoryLost",instance="damaged"}', value: 1}
          - {labels: '{alertname="PomonaHistoryStalled",instance="unmounted"}', value: 1}
