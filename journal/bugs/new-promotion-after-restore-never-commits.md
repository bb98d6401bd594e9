# After a rollback of the registry, a promotion could be refused for ever

Date: 2027-01-05. Finding: new. Status: fixed. Found by a developer who was working on other fixes.

## How it showed

The model of roll calls found a path on which the record never stops changing (seed 18314 of `random_walks_from_before_the_first_epoch`). The registry went back to the middle of a promotion
that had already made its new standby, which was still empty. From then on every handoff paused the guest, and its commit was refused.

## Cause

A promotion reserves the id of the standby that it will make. The roll call found a copy with that id, and listed it as retired. The commit would then have given one id two roles.

## Fix

A roll call that lists a copy under that id gives the move a new one, as it already did for a queued move's destination.

## Test

`a_promotion_does_not_name_a_copy_that_a_roll_call_has_retired_as_its_new_standby` in `crates/ownership/tests/roll_call.rs`, and that seed.

## Cost

None.
