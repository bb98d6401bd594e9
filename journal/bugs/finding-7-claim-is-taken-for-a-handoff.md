# An unanswered claim was taken for a handoff

Date: 2027-01-08. Finding: finding 7. Status: fixed.

## How it showed

An owner's agent restarted, and died together with the controller before its claim of an epoch was answered. Its asynchronous standby lost its storage. The disk then waited for `disk force-start`, although no move had ever been ordered.

## Cause

A source stores that it may ask for the next epoch before it sends a cutover. An owner stores just the same before it claims an epoch. So the roll call had to assume that any replica might have been given the disk.

## Options

| option | verdict |
| --- | --- |
| Rule a handoff out if the record has no move | The record is what may have gone back. |
| The source notes the destination of each handoff | It is exact, but adds a sync to each handoff and a format to the notes. And the lack of a note would prove nothing for a copy that an older agent has left in the middle of a handoff. |
| The source raises its fence with a handoff | It has the same trouble with older copies. |
| **An owner that claims after a restart fences its own epoch** | Chosen. The fence is stored in the same write as the claim, and no owner had a use for it. Without the mark the roll call assumes the worst, as before. |

The mark is set only if the gate is closed and no epoch has been asked for, so it can never cover a handoff. That gate opens only in a later epoch, which ends the mark.

## Test

`a_lost_async_standby_is_no_obstacle_to_an_owner_whose_claim_was_not_answered` in `crates/ownership/tests/roll_call.rs`, and `a_claim_after_a_restart_is_told_from_a_handoff_however_often_the_owner_restarts` beside it in `ownership.rs`.
The change is in the state machine that the model of the roll call runs, so that model checks it with no change of its own.

## What is left

An owner that has really begun a handoff in its epoch still counts every replica as a possible successor, and not only that handoff's destination. The manual says so.
