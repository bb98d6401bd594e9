# A VM whose disks were together again got no new common point

Date: 2027-01-06. Finding: review 342. Status: fixed.
Found by a tester of the fix of [review 112](history-112-promoted-disk-moves-again.md), in session 2.

## How it showed

One disk of a protected VM was handed to its standby, and `vm move` then brought both disks to a third host. The common point stood still for good, although the manual said that it would go on.
`standby_lag` fired, but the runbook's advice was to bring the disks together.

## Cause

A promotion leaves the disk's new standby on the former owner's host, away from the VM's other standbys. Only another `vm protect` brought them together.

## Fix

Mending also takes on a unit whose disks are together and at rest, but whose standbys are on several hosts (`mending::is_scattered`). The old standbys stay until their replacements have a common point, as in any mending.

## Test

`standbys_that_a_promotion_has_parted_are_brought_together_again` in the acceptance module `common_points`, which fails without the fix.

## Cost

The standbys are brought together only after `--replace-standby-after`, which is 15 minutes unless it is set, and never if that is off. `standby_lag` fires meanwhile, and `vm protect` still does it at once.
