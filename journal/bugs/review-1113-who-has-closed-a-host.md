# Who has closed a host, and why

Date: 2027-01-08. Findings: reviews 1113, 1114 and 1115. Status: fixed. Found by reading.

In each, the reason why a host may not be used, or may not be rebooted, was kept in a place that ended sooner than the reason did.

| review | the reason was kept | it is now kept |
| --- | --- | --- |
| 1113 | for as long as the rollout ran, so a cancellation opened a host that an orchestrator was patching | in the host's turn, until the host is reported or skipped, `--host-timeout` has passed, or another rollout takes the host over in one transaction. Workers always take a host first, so `--exec` holds nothing. |
| 1114 | in one rollout's turn, so another rollout could not lift the cordon | in the host's entry. An operator's cordon or evacuation makes the cordon the operator's, which no rollout lifts. |
| 1115 | only in the registry, so a store that was put back revived a cancelled rollout | also by the hosts, which store the number of the last pause, halt or end with a proof. `rollout pause` and `rollout cancel` wait until the hosts that are out have it. |

A cordon would not have done for 1113, because an operator may name a cordoned host for a new disk. To pause at every cold start would have cured 1115, but a rollout must go on when its only controller restarts.
If the store and every host go back together, nothing is left that knows of the cancellation.

The tests are `a_cancelled_rollout_keeps_only_the_hosts_that_may_be_being_patched` and the three stories.
