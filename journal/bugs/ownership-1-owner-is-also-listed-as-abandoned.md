# After a restore, the owner could also be listed as abandoned, and was deleted

Date: 2027-01-05. Finding: ownership 1. Status: fixed. Found by the review of 7da652d4.

## How it showed

The registry was restored to when a move was queued, although its destination had been made since. The move completed. When the abandoned entry expired, the host deleted the owner's image.

## Cause

A queued move gives its destination no role, so the roll call retired a copy that the move still named. Nothing checked that a copy is listed once.

## Fix

The roll call gives such a move a new destination on the same host. Every change of a record is refused if it would leave a copy both in use and retired, and
a record that is like that already loses the retired entry at its next change. An agent never deletes a copy that is in use.

## Test

`a_queued_move_does_not_go_to_a_copy_that_a_roll_call_has_retired` in `ownership/tests/roll_call.rs`, and
`a_copy_that_is_in_use_is_not_discarded_although_it_is_also_listed_as_retired` in `record.rs`.

## Cost

None.

## Attempts to break it

A walk of the model of roll calls found a sibling. A restored record had a promotion whose new standby had been made already, and the roll call retired that copy. The promotion would then have
listed it twice, so it was refused at every handoff, without end. Such a move now gets another id for its new standby.
