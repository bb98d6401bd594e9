# promtool test rules prometheus-rules.test.yml
rule_files:
  - prometheus-rules.yml
evaluation_interval: 1s
tests:
  - interval: 1s
    input_series:
      - series: tidewater_alerts{kind="rollout_halted"}
        values: 0 1 0 0
      - series: tidewater_standby_lag_alert{disk="db"}
        values: _ _ 1 stale
      - series: tidewater_controller_leader
        values: 1 1 1 1 0x30
      - series: tidewater_alerts{kind="host_space_low"}
        values: 0 1 0 0
      - series: tidewater_alerts{kind="host_full"}
        values: 0 0 1 0
      - series: tidewater_alerts{kind="guest_failing"}
        values: 0 1 0 0
      - series: tidewater_alerts{kind="attachment_left_behind"}
        values: 0 0 1 0
    alert_rule_test:
      - eval_time: 1s
        alertname: TidewaterNeedsAttention
        exp_alerts:
          - exp_labels: { severity: warning, kind: rollout_halted }
            exp_annotations:
              summary: Run `tidewater alerts` to see what to do about rollout_halted.
      - eval_time: 1s
        alertname: TidewaterGuestFailing
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: A guest gets only errors from its disk. Run `tidewater alerts` to see which, and stop or restart its VM.
      - { eval_time: 1s, alertname: TidewaterAttachmentLeftBehind }
      - eval_time: 2s
        alertname: TidewaterAttachmentLeftBehind
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: A disk is still attached to a host that has no guest for it. Run `tidewater alerts` to see which, and detach it.
      - eval_time: 1s
        alertname: TidewaterHostSpaceLow
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: A host is running out of space. Run `tidewater alerts` to see which, and free space or move disks away.
      - { eval_time: 1s, alertname: TidewaterHostFull }
      - eval_time: 2s
        alertname: TidewaterHostFull
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: A host is full, and guests' writes may be failing. Run `tidewater alerts` to see which, and free space or evacuate it.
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
  # An election resolves nothing, and the next leader ends what is over.
  - interval: 1s
    input_series:
      - series: tidewater_controller_leader
        values: 1 0 0 1
      - series: tidewater_alerts{kind="host_down"}
        values: 1 stale _ 0
      - series: tidewater_standby_lag_alert{disk="db"}
        values: 1 stale
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 2s
        exp_samples: [{ labels: "{}", value: 2 }]
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 3s
