# Prometheus rules for one deployment, whose processes are scraped as the job "pomona".
# docs/operator/monitoring.md says what to do about each. alerts_test.yml tests them.
groups:
  - name: pomona
    rules:
      - alert: PomonaReservationStuck
        # A shard does not settle, or the clock that expires reservations has stopped. Only the leader's
        # view of settlement counts, because that of a partitioned replica is frozen.
        expr: >
          max by (group) (pomona_settlement_stall_seconds and pomona_replica_leader == 1) > 60
          or
          (max by (group) (pomona_undecided_reservations) > 0 and max by (group) (changes(pomona_decision_clock_seconds[1m])) == 0)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} has held allowance for over a minute without progress"}

      - alert: PomonaQuorumLost
        # A group whose replicas are all down has no current series, so the groups are those of the last day.
        expr: >
          max by (group) (max_over_time(pomona_replica_leader[1d]))
          unless
          max by (group) (pomona_replica_leader) == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} has no leader"}

      - alert: PomonaReplicaInactive
        expr: max by (group) (pomona_group_inactive_replicas) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.group }} has a silent or recovering replica"}

      - alert: PomonaReplicaDiverged
        expr: pomona_replica_diverged == 1 or increase(pomona_replica_state_mismatches_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "The replica of {{ $labels.group }} on {{ $labels.instance }} and a peer have different states"}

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
        # A partitioned replica keeps reporting the leases that it last saw.
        expr: max by (group) (pomona_aggregator_leases and pomona_replica_leader == 1) == 0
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
        expr: up{job="pomona"} == 0 or pomona_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or not ready"}
