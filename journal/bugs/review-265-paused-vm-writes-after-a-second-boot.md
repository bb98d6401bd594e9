# A VM that had migrated paused wrote after a second boot on its old host

Date: 2027-01-06. Finding: review 265. Status: fixed. Found by a tester of the fixes for guests, in session 2.

## How it showed

A paused VM on vhost-user was migrated, and was at once booted again on its old host, where it wrote. When it was resumed, it wrote from its old cache.

## Cause

[A new boot](ownership-18-second-boot-beside-an-idle-guest.md) marked only the newcomers that were connected to the owner. A paused guest on vhost-user has started no queue, and has no such connection.

## Fix

For a boot on vhost-user, the owner also asks each later newcomer's host whether a hypervisor has its socket (`note_boot` in `agent/export/connections.rs`). A host that is silent is taken to have one.

The boot is announced when its hypervisor connects, if the one before it has closed its connection. At its first request it might have begun a migration of its own, whose destination would then be fenced.
The story `late` checks that. After a broken connection or a restart of the agent, the hypervisor may be the same one. It then counts as a new boot only if its guest is not bound and has never used its rings.

## Test

`a_second_boot_on_the_old_host_bars_a_vm_that_has_arrived_paused` in the acceptance tests. The restart of the old host's agent has the story `paused restart`, and the tests of [review 541](review-541-old-host-without-sockets.md).

## Cost

The protocol has one more request. A boot on a socket that has been used before makes one more connection to the owner. If a later attachment's host is silent, that boot waits 2 s and then for a controller.

A migration's destination is fenced if its hypervisor was started before the source's, or if its host was silent when the source booted and `disk attach --migrating` was not repeated. So it is if the
source's agent restarts before a booting guest's first request, and that request comes during the migration.
