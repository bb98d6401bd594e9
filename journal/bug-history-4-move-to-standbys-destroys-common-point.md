# A move of a protected VM to its standbys' host destroys its only common point

Date: 2027-01-05. Finding: history 4. Status: open. One fix was tried and taken back.

## How it shows

The owner dies between the handoffs of two disks with async standbys, and nothing is left of one instant of the VM. A move of a single disk leaves the VM like that until its disks are together again.

## Cause

A standby that becomes the owner keeps no pin, and only evacuations avoid such a move.

## The fix that was taken back

The record refused to start or redirect a move to the standby of a disk that needs a common point, unless that standby was in sync.

## Attempts to break it

That refused what the manual promises. An owner that is alive can hand its disk to any standby that catches up, by `standby promote` or by `failover --host`, and a protected VM can be moved to
its standbys' host. The acceptance test `a_protected_vm_can_be_moved_to_the_host_of_its_standbys` failed. The disks of a machine that had been migrated there never followed it.
`a_live_owner_may_hand_a_disk_of_a_protected_vm_to_its_async_standby` in `controller/tests/api/protected_vms.rs` now guards the first promise. `a_disk_of_a_protected_vm_may_be_moved_to_its_async_standby` does the same for `move start`.

## What is left to try

- Keep the pinned cut on each promoted copy until the VM has a new common point. That puts the saving of old blocks into the guest's path for that time. It is the only way that also covers a single disk.
- For a whole VM, have guests wait for all of its standbys before the first handoff. Standbys that are in sync fit together without a common point, so a failover could complete the move.
