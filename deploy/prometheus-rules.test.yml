# promtool test rules prometheus-rules.test.yml
rule_files:
  - prometheus-rules.yml
evaluation_interval: 1s
tests:
  - interval: 1s
    input_series:
      - series: tidewater_standby_lag_seconds{disk="db"}
        values: 0.3 4 6 0.3
      - series: tidewater_controller_leader
        values: 1 1 1 1 0x30
    alert_rule_test:
      - { eval_time: 1s, alertname: TidewaterStandbyLag }
      - eval_time: 2s
        alertname: TidewaterStandbyLag
        exp_alerts:
          - exp_labels: { disk: db, severity: warning }
            exp_annotations: { summary: The standby of db is more than 5 s behind. }
      - { eval_time: 3s, alertname: TidewaterStandbyLag }
      - { eval_time: 10s, alertname: TidewaterNoLeader }
      - eval_time: 20s
        alertname: TidewaterNoLeader
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No controller leads, so nothing watches the standbys or plans the moves.
