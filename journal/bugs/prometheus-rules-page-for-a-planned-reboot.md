# The rules for Prometheus paged for a planned reboot

**Found by** independent testing of what an operator is told.

**How it showed.** `TidewaterStandbyLag` fired for each standby that a rollout kept on a host that was down for its patch.

**Cause.** The rule judged lag anew from a gauge, which knows nothing of rollouts.

**Fix.** The rule reads `tidewater_standby_lag_alert`, which leaves planned alerts out.

**Test.** `a_kept_standby_lags_as_planned_only_until_its_host_is_back`, and the story `rollouts/prometheus_rules_page_for_a_planned_reboot.py`.

**Cost.** Operators must install the new rules, which read a new metric.
