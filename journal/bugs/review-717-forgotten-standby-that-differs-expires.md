# A restore let a standby that differed expire

Date: 2027-01-06. Finding: review 717. Status: fixed. Found by a tester of the operator's tools, in session 4.

## How it showed

An owner's drive damaged a block, and `disk verify` found that. The registry was then restored from before the standby was added. The roll call listed the standby as stale, `copy_differs` ended, and the only good version of the block was deleted.

## Cause

The owner reported and stored differences only for the replicas in the disk's record, and the controller took them only for those.

## Fix

The owner remembers and reports a difference until the record shows that copy as kept or discarded. The controller stores it for a retired copy too, which the existing rule then keeps.

## Test

`a_standby_that_differs_is_kept_by_a_registry_that_has_never_heard_of_it` in the acceptance tests, which was seen to fail without the fix.

## Cost

An owner goes on reporting the id of such a copy if its host never returns.
