# An idle VM on vhost-user wrote after a second boot on its old host

Date: 2027-01-06. Finding: review 261. Status: fixed. Found by a tester of the fixes for guests, in session 2.

## How it showed

A VM migrated and was idle. It was at once booted again on its old host, where it wrote and was shut down. The migrated VM then wrote from its old cache.

## Cause

[A new boot](ownership-18-second-boot-beside-an-idle-guest.md) marks the newcomers that are connected to the owner. A guest on vhost-user connects to the owner only with its first request.

## Fix

[Its arrival now counts as a read](review-260-second-boot-migrates-before-the-write.md).

A VM that arrives paused has started no queue. That rest was [review 265](review-265-paused-vm-writes-after-a-second-boot.md).

## Test

`an_idle_guest_counts_as_having_read_once_it_has_arrived` in `vhost`.

## Cost

See review 260.
