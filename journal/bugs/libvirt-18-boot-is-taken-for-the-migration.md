# A boot at a migration's destination was taken for the migration

Date: 2027-01-05. Finding: libvirt 18. Status: fixed. Found by the review of 7da652d4.

## How it showed

A move was ordered while the source's libvirt service was down. `virsh start` at the destination succeeded, and the VM that still ran on the source was fenced.

## Cause

The hook's call `prepare` counted as an arrival whenever the machine's entry had a migration.

## Fix

It counts only after the call `migrate` of that migration. Any other is refused. A boot that follows the `migrate` call of a migration which has just failed is still let in as a newcomer, but
[cannot take the disks](libvirt-1-resumed-source-and-new-guest-both-write.md) once the failure is known or the source is silent.

## Test

`a_boot_at_the_destination_is_not_taken_for_the_migration` in `machines/arrivals.rs`.

## Cost

A domain that has moved while it was shut off can be started only after the verdict, for which the hook waits.

## Attempts to break it

The hook's calls were read again for a boot before, during and after the announcement of a migration. Nothing was found. A boot that is let in as a newcomer now also needs the source's word that its guest has stopped.
