# Cases for `promtool test rules`, with one sample a minute. A dead agent is exported for 15 minutes.
rule_files: [../alerts.yml]
evaluation_interval: 1m
tests:
  - name: a dead agent alerts after it is forgotten, until it returns
    interval: 1m
    input_series:
      - { series: tuplelog_cluster_serving, values: 1x200 }
      - { series: 'tuplelog_agents{rack="a",state="active"}', values: 3x4 2x119 3x75 }
      - { series: 'tuplelog_agents{rack="a",state="down"}', values: _x5 1x14 stale }
    alert_rule_test:
      - { alertname: TuplelogAgentsUnusable, eval_time: 19m }
      - alertname: TuplelogAgentsUnusable
        eval_time: 120m
        exp_alerts: &one_agent_down
          - exp_labels: { severity: warning, rack: a, state: down }
            exp_annotations: { summary: 1 agents in rack a are down. }
      - { alertname: TuplelogAgentsUnusable, eval_time: 126m }

  - name: a rack alerts after its last agent is forgotten
    interval: 1m
    input_series:
      - { series: tuplelog_cluster_serving, values: 1x200 }
      - { series: 'tuplelog_agents{rack="a",state="active"}', values: 1x4 stale }
      - { series: 'tuplelog_agents{rack="a",state="down"}', values: _x5 1x14 stale }
    alert_rule_test:
      - { alertname: TuplelogAgentsUnusable, eval_time: 120m, exp_alerts: *one_agent_down }

  - name: a drain and an outage of the cluster are not dead agents
    interval: 1m
    input_series:
      - { series: tuplelog_cluster_serving, values: 1x59 0x60 }
      - { series: 'tuplelog_agents{rack="a",state="active"}', values: 3x4 2x54 stale }
      - { series: 'tuplelog_agents{rack="a",state="draining"}', values: _x5 1x54 stale }
    alert_rule_test:
      - { alertname: TuplelogAgentsUnusable, eval_time: 50m }
      - { alertname: TuplelogAgentsUnusable, eval_time: 110m }

  - name: only repeated quarantines alert
    interval: 1m
    input_series:
      - series: 'tuplelog_agents{rack="a",state="quarantined"}'
        values: 1x3 stale _x3 1x3 stale _x3 1x3 stale
      - { series: 'tuplelog_agents{rack="b",state="quarantined"}', values: 1x3 stale }
    alert_rule_test:
      - alertname: TuplelogAgentsUnusable
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, rack: a, state: quarantined }
            exp_annotations: { summary: 1 agents in rack a are quarantined repeatedly. }
