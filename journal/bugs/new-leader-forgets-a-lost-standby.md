# A new leader ended `standby_lost` for a quarter of an hour

**Found by** independent testing of what an operator is told.

**How it showed.** After a restart of the leader, the alert was resolved, and came back after a whole `--replace-standby-after`.

**Cause.** The alert followed from a timer in the leader's memory.

**Fix.** A new leader starts from the alerts that the history leaves open, and keeps each until it can judge it ([the design](../one-source-of-alerts.md)). An inherited `standby_lost` also shows that the delay is over, so mending is tried at once.

**Test.** `outlets.rs` in the controller's API tests, and the story `registry/new_leader_forgets_a_lost_standby.py`.

**Cost.** A new leader reads the open alerts from the history. One that has ended meanwhile keeps firing until the leader can judge it.
