# `virsh suspend` just after `virsh migrate` hangs the VM for good, if the source's libvirt service is down for a while

Date: 2027-01-06. Finding: review 582. Status: fixed. Found by a tester of the fix of [review 482](libvirt-482-command-after-migration-hangs-vm.md), in session 3.

## How it showed

The source's libvirt service was down for 20 s around the end of a plain `virsh migrate`. The VM was paused on its new host meanwhile. A minute after the service was back, the command and the guest still hung.

## Cause

The source could confirm the migration only in the first stage, which ends when it falls silent. It was not asked again until the destination had answered, and that waited for the command, which waited for the guest's first write.

## Fix

The source of a migration that an operator has begun is asked in every stage until it has confirmed it, and its word counts in any of them.

## Test

`machines::arrivals::a_guest_whose_domain_is_held_writes_once_its_silent_source_is_back`, which was seen to fail without the fix.

## Cost

One more update of the VM's entry for each plain migration. An ordered migration is not covered, because its guest arrives paused. It could still hang so if its source's service died between resuming the guest and reporting that, or if an operator resumed the guest by hand. That was [review 676](review-676-moved-guest-hangs-after-silent-source.md).
