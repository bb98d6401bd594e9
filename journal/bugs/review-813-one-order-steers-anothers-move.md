# One order steered the move of another

Date: 2027-01-08. Findings: review 794, 795 and 813. Status: fixed.

## How it showed

An evacuation released the hold of a return. A paused return's queued move made `vm move` fail, and a preparation took that move for its own copy. A failover that was called off failed an evacuation.
An evacuation also listed other orders' moves among its own, so a script that completed all the ready moves of `evacuate --hold` completed those too, as did `--exec` for a return's.

## Cause

Nothing said whose a disk's move was, and every abort counted as an operator's wish.

## Fix

One function of [precedence](../precedence.md) chooses each disk's order. An evacuation's `moves` are only its own. `--exec` waits while a disk of the VM is among its `other_moves`.

## Test

`precedence.rs` in the controller's API tests and in the planner's. The API tests failed without the fix.

| old check | new check |
| --- | --- |
| `a_move_is_no_obstacle_only_until_it_is_activated`: the record refuses to withdraw an activated move. | A failover must withdraw any move. `a_move_that_is_withdrawn_can_no_longer_commit` checks the record, and the table of precedence that no other order does so. |
| Torture's `has_given_way`: only a background move may end for another command. | So may an order's move that was never seen to begin, if `move start`, a return, a preparation or an evacuation of its source was ordered. Any move that has begun is judged as before. |

A second reader found the first replacement as strict as the new rule allows. The second was too loose, because an evacuation's own order counted as an evacuation of the source, and so excused each of its queued moves.
Such a move may now give way only to `move start`, unless its evacuation was cancelled or it may be a return's. Torture does not record which order is a return, so that last excuse remains wider than the rule.

## Cost

An evacuation waits for another order's hold, and says so.
