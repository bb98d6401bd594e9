# A move of a protected VM to its standbys' host destroyed its only common point

Date: 2027-01-05. Finding: history 4. Status: fixed.

## How it showed

The owner died between the handoffs of two disks with async standbys, and nothing was left of one instant of the VM. A move of a single disk left the VM like that for good.

## Cause

A standby that becomes the owner keeps no pin, and only evacuations avoided such a move.

## Fix

The record refuses to start or redirect a move to the standby of a disk that needs a common point, unless that standby is in sync. Standbys that are in sync fit together
without a common point, so a failover completes what the move had begun. `vm move` is refused before it starts, and disks that were to follow their machine say why they do not.

Keeping a pin on an owner would put the saving of old blocks into the guest's path, so that was not built.

## Test

`no_command_gives_up_the_only_common_point_of_a_vm` in `controller/tests/api/protected_vms.rs`.

## Cost

A VM with async standbys can go to their host only after they have moved to a third one, or have been removed.
