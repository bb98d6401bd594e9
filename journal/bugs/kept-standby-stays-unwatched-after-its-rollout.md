# A kept standby raised no alert, during its rollout or for an hour after it

**Found by** independent testing of what an operator is told.

**How it showed.** A patch closed the agents' port. The sync standby on that host lagged by 76 s and had an error, with no alert. Every kept standby also lagged with no alert during its host's reboot, which P40 had been given an exception for.

**Cause.** The excuse that releases a standby's guests also skipped all three of its alerts, and lasted until it had caught up.

**Fix.** No standby is skipped. `monitoring/planned.rs` marks the lag alert as planned while the host is away or the standby catches up, and holds `standby_error` back only while the host is away. P40 and the torture checker have lost their exceptions. The cost is that `alerts` and Alertmanager now have planned alerts during such a rollout. [The design](../one-source-of-alerts.md) has the options.

**Test.** `a_kept_standby_lags_as_planned_only_until_its_host_is_back`, and the story `rollouts/kept_standby_stays_unwatched_after_its_rollout.py`.
