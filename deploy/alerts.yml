# Prometheus alert rules for the metrics of servers and of `tuplelog metrics`. See docs/reference/metrics.md.
groups:
  - name: tuplelog
    rules:
      - alert: TuplelogMetricsStale
        expr: time() - tuplelog_cluster_timestamp_seconds > 300 or absent(tuplelog_cluster_timestamp_seconds)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "`tuplelog metrics` has not run, so the alerts on jobs and agents are out of date."
      - alert: TuplelogUnavailable
        expr: tuplelog_cluster_serving == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: A shard does not answer. `tuplelog status` names it.
      - alert: TuplelogDegraded
        expr: tuplelog_cluster_healthy == 0 and tuplelog_cluster_serving == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "`tuplelog status` lists a problem."
      - alert: TuplelogJobFailed
        expr: tuplelog_job_state{state="failed"} == 1
        labels: { severity: critical }
        annotations:
          summary: "The job in {{ $labels.space }} has failed. See `tuplelog job events {{ $labels.job_id }}`."
      - alert: TuplelogRecoveryStalled
        expr: tuplelog_recoveries > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Processes have been recovering for 5 minutes. `tuplelog status` lists them.
      - alert: TuplelogSlowRecovery
        expr: tuplelog_job_last_recovery_seconds > 60
        labels: { severity: warning }
        annotations:
          summary: "The last recovery in {{ $labels.space }} took {{ $value }} s."
      - alert: TuplelogRecoveryDeadlineAtRisk
        expr: tuplelog_cluster_meets_recovery_deadline == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The loss of a rack would miss the recovery deadline. `tuplelog status` says why.
      # The cluster forgets a dead agent after 15 minutes, so this compares with the most that the rack
      # had in the last week. A rack whose agents are all forgotten has no series.
      - alert: TuplelogAgentsUnusable
        expr: |
          (
            max_over_time((sum without (state) (tuplelog_agents))[7d:1m])
            - (
              sum without (state) (tuplelog_agents{state!="down"})
              or 0 * sum without (state) (max_over_time(tuplelog_agents[7d]))
            )
          ) > 0
          and ignoring (rack) tuplelog_cluster_serving == 1
        for: 15m
        labels: { severity: warning, state: down }
        annotations:
          summary: "{{ $value }} agents in rack {{ $labels.rack }} are down."
      # A quarantine ends by itself within minutes, and starts again if the fault remains.
      - alert: TuplelogAgentsUnusable
        expr: max_over_time(tuplelog_agents{state="quarantined"}[10m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} agents in rack {{ $labels.rack }} are quarantined repeatedly."
      - alert: TuplelogServerNearLimit
        expr: max by (instance) (tuplelog_pressure) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The server {{ $labels.instance }} is near its disk or memory limit."
