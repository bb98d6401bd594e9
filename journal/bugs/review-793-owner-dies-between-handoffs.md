# A failover splits a VM if its live host dies between two handoffs

Date: 2027-01-06. Finding: review 793. Status: fixed. Found by a tester of the fixes of review 630 to 634, in session 4.

## How it showed

A live host was failed over, and died at its first handoff. Between one and three of a VM's eight disks were promoted, and the command listed the others as refused and exited 1 (P48). `vm recover` exited 0. With synchronous standbys all eight were promoted.

## Cause

A live owner hands its disks over one by one, and an asynchronous standby cannot be promoted without its owner.

## Fix

The fix of [review 10](review-10-standbys-win-disks-one-by-one.md) commits all the handoffs in one transaction, so no disk changes hands if the owner dies first.

## Test

`a_failover_of_a_live_host_commits_its_handoffs_in_one_transaction` in the controller's API tests. The story failed before that fix, and passed five times after it.

## Cost

That of review 10.
