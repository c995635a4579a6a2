# Prometheus rules for Pomona. They work with any job name and target labels.
# docs/operator/monitoring.md says what to do about each. alerts_test.yml tests them.
groups:
  - name: pomona
    rules:
      # Each recording rule has one series for each Raft group, without target labels, which may differ between its nodes.
      # Prometheus renames our label "group" to "exported_group" if the target has a label of that name.
      - record: group:pomona_replica_leader:max
        expr: >
          max by (pomona_deployment, group) (label_replace(
            pomona_replica_leader,
            "group", "$1", "exported_group", "(.+)"))

      - record: group:pomona_settlement_stall_seconds:max
        # Only the leader's view counts, because that of a partitioned replica is frozen.
        expr: >
          max by (pomona_deployment, group) (label_replace(
            pomona_settlement_stall_seconds and pomona_replica_leader == 1,
            "group", "$1", "exported_group", "(.+)"))

      - record: group:pomona_aggregator_leases:max
        expr: >
          max by (pomona_deployment, group) (label_replace(
            pomona_aggregator_leases and pomona_replica_leader == 1,
            "group", "$1", "exported_group", "(.+)"))

      - record: group:pomona_undecided_reservations:max
        expr: >
          max by (pomona_deployment, group) (label_replace(
            pomona_undecided_reservations,
            "group", "$1", "exported_group", "(.+)"))

      - record: group:pomona_decision_clock_seconds:changes1m
        expr: >
          max by (pomona_deployment, group) (label_replace(
            changes(pomona_decision_clock_seconds[1m]),
            "group", "$1", "exported_group", "(.+)"))

      - record: group:pomona_group_inactive_replicas:max
        expr: >
          max by (pomona_deployment, group) (label_replace(
            pomona_group_inactive_replicas,
            "group", "$1", "exported_group", "(.+)"))

      - alert: PomonaReservationStuck
        # A shard does not settle, or the clock that expires reservations has stopped.
        expr: >
          group:pomona_settlement_stall_seconds:max > 60
          or
          (group:pomona_undecided_reservations:max > 0 and group:pomona_decision_clock_seconds:changes1m == 0)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} has held allowance for over a minute without progress"}

      - alert: PomonaQuorumLost
        # A group whose replicas are all down has no current series, so the groups are those of the last day.
        # Nodes of version 3 export no pomona_deployment. The last two clauses match their series with those that have it.
        expr: >
          max_over_time(group:pomona_replica_leader:max[1d])
          unless group:pomona_replica_leader:max == 1
          unless max by (group) (group:pomona_replica_leader:max) == 1
          unless on (group) group:pomona_replica_leader:max{pomona_deployment=""} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has no leader"
          description: >-
            Start the ledger nodes that 'pomona status' names. If they will never run again,
            run the command that it prints: 'pomona node excuse ID... --fenced'.

      - alert: PomonaReplicaInactive
        expr: group:pomona_group_inactive_replicas:max > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.group }} has a silent or recovering replica"}

      - alert: PomonaReplicaDiverged
        expr: pomona_replica_diverged == 1 or increase(pomona_replica_state_mismatches_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The replica of {{ or $labels.exported_group $labels.group }} on {{ $labels.instance }} and a peer have different states"

      - alert: PomonaArchiveUnavailable
        expr: pomona_archive_unavailable == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} can write no archive location, so rounds and enrollments fail"}

      - alert: PomonaArchiveLocationBehind
        expr: pomona_archive_location_failed == 1 or pomona_archive_lag_seconds > 60
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Archive location {{ $labels.archive_location }} has failed or is behind for {{ $labels.instance }}"}

      - alert: PomonaArchiveIncomplete
        expr: pomona_archive_incomplete_groups > 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "A restore could not recover some groups of {{ $labels.instance }}, which await a snapshot"}

      - alert: PomonaHistoryLost
        expr: pomona_history_lost_groups > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No archive location has an intact copy of some history that {{ $labels.instance }} has read"}

      - alert: PomonaHistoryStalled
        expr: pomona_history_failed_groups > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot seal, drop or copy history, so the nodes' disks may grow"}

      - alert: PomonaDiskFilling
        expr: >
          pomona_disk_available_bytes / pomona_disk_size_bytes < 0.1
          or
          (pomona_disk_available_bytes / pomona_disk_size_bytes < 0.4 and predict_linear(pomona_disk_available_bytes[6h], 86400) < 0)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is 90% full, or will be full within a day"}

      - alert: PomonaCertificateExpiring
        expr: pomona_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }}, or its CA's, expires within 14 days"}

      - alert: PomonaOverloaded
        expr: sum by (instance, method, resource) (increase(pomona_admission_refusals_total[3m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps shedding {{ $labels.method }}; the bottleneck is {{ $labels.resource }}"}

      - alert: PomonaNoAggregator
        expr: group:pomona_aggregator_leases:max == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No aggregator runs the studies of {{ $labels.group }}"}

      - alert: PomonaTrusteeQuorumLost
        # The hospitals run the trustees, so the operator sees them only through the aggregators.
        expr: >
          increase(pomona_attempts_total{result="no_trustee_quorum"}[5m]) > 0
          unless ignoring (result) increase(pomona_attempts_total{result="released"}[5m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Attempts at {{ $labels.instance }} lack a quorum of trustees, and it releases no round"}

      - alert: PomonaRoundNotReleased
        # The range covers a move of the study between aggregators.
        expr: sum(max_over_time(pomona_delayed_releases[1m])) > 0
        for: 4m
        labels: {severity: critical}
        annotations: {summary: "A charged round has not been released for several minutes"}

      - alert: PomonaRoundNotUnmasked
        expr: increase(pomona_attempts_total{result="unmask_failed"}[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "A round at {{ $labels.instance }} was charged and could not be unmasked"}

      - alert: PomonaProcessDown
        # A target is ours if its job is "pomona", or if it has exported our metrics within the last day.
        expr: up{job="pomona"} == 0 or (up == 0 and max_over_time(pomona_ready[1d])) or pomona_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or not ready"}
