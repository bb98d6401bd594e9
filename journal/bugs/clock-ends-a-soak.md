# A soak ended without having been watched

Date: 2027-01-10. Found by: a second reading of the waves. Status: fixed.

## How it showed

The leader's clock jumped 20 minutes ahead, and the next host went down at once. Time in which no controller ran counted too.
A canary that had lost a drive or rebooted by its first report after the end counted as soaked, so `--max-failures 1` let the rollout go on.

## Cause

A soak ended at a time on the wall clock, and one report after that stood for all the time before it.

## Fix

A soak is the time for which leaders have heard one run of the host's agent without a break, by their monotonic clocks and up to its last dated report. A host that is ill gains none.
The turn stores the sum ten times in a soak, and at its end. That replaces the rule that a host must be heard after the end.

Before `upgrade finish` nothing can be stored. A new leader then begins the soak again, unless a later host already has a place and the wall clock agrees.

## Its kin

Each of these was found by reading, and then shown by a test that failed.

| what went wrong | fix |
| --- | --- |
| A host that had a place was handed out although `--soak` had been raised, or the canary had since failed. | The waves also bind when a host is offered and when it is taken. |
| A fault that healed during a halt was forgotten. | A halted rollout fails hosts too. It blames none for silence while more than 30 falter, since the leader may be cut off. |
| `rollout done` for a repaired host passed over `--check`. | The host stays failed until its check has passed, and the rollout waits for that. |
| A half upgraded cluster accepted `--soak` if that equalled the leader's default, which the next leader need not share. | It is refused. Against a leader of 7fea7fea the command says that nothing soaks, and no longer shows a parser's error. |

## Test

The story `rollouts/clock_ends_a_soak.py`, the controller's `late_faults`, the state machine's tests, and `upgrades::rollouts`. Torture's rollouts now soak while the clocks jump.

## Cost

A change of leader adds up to a tenth of a soak, or 5 s. A restart of the agent does the same. Each host of a wave costs ten more writes.
