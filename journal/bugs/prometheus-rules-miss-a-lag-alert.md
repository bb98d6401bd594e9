# The rules for Prometheus missed a lag alert

**Found by** independent testing of what an operator is told.

**How it showed.** `standby_lag` fired for a protected VM with no common point, and no rule did.

**Cause.** The rule judged lag anew from a gauge, which leaves out standbys that are shown as seeding.

**Fix.** The rule reads `tidewater_standby_lag_alert`, which is made from the alerts themselves.

**Test.** `outlets.rs` in the controller's API tests, and the story `reports/prometheus_rules_miss_a_lag_alert.py`.

**Cost.** Operators must install the new rules, which read a new metric.
