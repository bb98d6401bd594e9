# The history never resolved an alert that ended between two leaders

**Found by** independent testing of what an operator is told.

**How it showed.** A host returned during an election and died again later. The history had one long outage.

**Cause.** Nothing resolved the last leader's alerts, and a beginning within 90 s was taken for a repeat.

**Fix.** A new leader starts from the alerts that the history leaves open, and keeps each until it can judge it ([the design](../one-source-of-alerts.md)). It then resolves them like its own. The rule about repeats is gone.

**Test.** `an_alert_that_ends_between_two_leaders_is_resolved_in_the_history`, and the story `reports/alert_that_ends_between_leaders_is_never_resolved.py`.

**Cost.** A new leader reads the open alerts from the history. One that has ended meanwhile keeps firing until the leader can judge it.
