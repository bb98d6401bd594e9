# An offline migration fenced another VM whose guest had yet to reconnect

Date: 2027-01-06. Finding: review 775. Status: fixed. Found by a tester of the fix of review 621, in session 4.

## How it showed

As in [review 621](review-621-offline-migration-with-a-silent-source.md), but the other VM had the disk on NBD, and had been paused since a restart of the agent. It could not write that disk again.

## Cause

`expect_no_other_guest` counted only the guests that were connected, and QEMU does not reconnect while its guest is idle.

## Fix

A guest that the agent still awaits counts too, unless the host is seen to run no VM.

## Test

`machines::arrivals::a_vm_that_is_shut_off_takes_no_disk_from_a_guest_that_has_yet_to_reconnect` in the acceptance tests.

## Cost

Nothing shows which VM such a guest belonged to. So a VM that was destroyed before it had reconnected does not move while it is shut off and others run on its host. The refusal names the `disk detach` that ends this.
