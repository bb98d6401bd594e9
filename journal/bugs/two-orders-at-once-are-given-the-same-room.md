# Two orders at once were given the same room

Date: 2027-01-09. Found by: independent testing of the promises. Status: fixed.

## How it showed

Two `move start` commands were both accepted for a host with room for one. The drive filled, and neither move ended.

## Cause

Each handler had to take the planner's lock itself, and only two did.

## Fix

The code that builds a transaction marks it if a disk gains a host, grows or becomes thick. `Controller::decide` and the reconciler decide such a transaction again under the lock, so no handler takes it any more.
A request that makes a copy is decided twice, and may wait for a round of planning. A failover makes no copy, and does not wait.

## Test

`room::of_moves_that_are_ordered_at_once_only_those_that_fit_are_accepted`.

## Cost

A request that makes a copy is decided twice, and may wait for a round of planning.
