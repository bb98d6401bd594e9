# `failover` exited 0 without having fenced the old guest

Date: 2027-01-05. Finding: controller 7. Status: fixed. Found by the review of 7da652d4.

## How it showed

The controller restarted just after it had stored the order. The command exited 0 with nothing fenced, and the guest on the failed host wrote when it woke up.

## Cause

An order from an earlier generation accepts no more disks, and a disk that is only attached to the host was not listed as refused.

## Fix

Such a disk is listed, with the advice to run the command again, so the command exits 1.

## Test

`a_guest_that_a_failover_has_not_fenced_is_listed_as_refused` in `host_failover.rs`.

## Cost

None.

## Attempts to break it

The change was read again, and the stories were rerun. Nothing was found.
