# A new leader said that no host was down

**Found by** independent testing of what an operator is told.

**How it showed.** For some seconds `alerts` and the metrics had no `host_down`, so the rule resolved and paged anew. Every alert's time became that of the election.

**Cause.** A leader began with no alerts, and took what it did not know for health.

**Fix.** A new leader starts from the alerts that the history leaves open, and keeps each until it can judge it ([the design](../one-source-of-alerts.md)). A leader that was paused does the same. The rules keep their values while nobody leads.

**Test.** `outlets.rs` in the controller's API tests, and the story `registry/new_leader_calls_dead_hosts_resolved.py`.

**Cost.** A new leader reads the open alerts from the history. One that has ended meanwhile keeps firing until the leader can judge it.
