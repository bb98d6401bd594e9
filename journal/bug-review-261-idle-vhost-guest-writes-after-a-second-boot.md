# An idle VM on vhost-user wrote after a second boot on its old host

Date: 2027-01-06. Finding: review 261. Status: fixed. Found by a tester of the fixes for guests, in session 2.

## How it showed

A VM migrated and was idle. It was at once booted again on its old host, where it wrote and was shut down. The migrated VM then wrote from its old cache.

## Cause

[A new boot](bug-ownership-18-second-boot-beside-an-idle-guest.md) marks the newcomers that are connected to the owner. A guest on vhost-user connects to the owner only with its first request.

## Fix

[Its arrival now counts as a read](bug-review-260-second-boot-migrates-before-the-write.md).

A VM that arrives paused has started no queue, so it counts as having read only once its old host has had no guest for 15 s. That rest is open as review 265. The owner could ask the new host whether a hypervisor
is connected there. But a guest on vhost-user is announced as a new boot at its first request, which for a data disk can come long after its start. A VM whose migration began in between would be fenced
as it arrived. A right fix has to announce the boot when its hypervisor connects. It was not tried, for lack of time.

## Test

`an_idle_guest_counts_as_having_read_once_it_has_arrived` in `vhost`.

## Cost

See review 260.
