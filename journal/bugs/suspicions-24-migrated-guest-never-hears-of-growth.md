# A VM that was paused while its disk grew, and was then migrated, was never told

Date: 2027-01-05. Finding: suspicions 24. Status: fixed. Found by the review of 7da652d4.

## How it showed

The guest kept the old size, and its new hypervisor got no configuration change.

## Cause

A hypervisor reads the configuration as it starts, and the agent took that to mean that the guest knew the size. That holds only for a guest that boots there.

## Fix

Such a read does not count if the rings then start with a past. The hypervisor is told once, as it is after a reconnection.

## Test

`a_read_before_the_device_starts_counts_only_for_a_guest_that_boots` in `vhost/growth.rs`, which was seen to fail without the fix. The story uses a model of a hypervisor. Whether the message reaches the guest is up to QEMU,
and a version that interrupts its guest only if its own copy of the size has changed will not pass it on. That was not tried.

## Cost

Each migration over vhost-user causes one configuration change.
