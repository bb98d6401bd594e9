# A move of a protected VM to its standbys' host destroys its only common point

Date: 2027-01-05. Finding: history 4. Status: fixed, after a first fix was taken back. A remainder was fixed as [review 112](history-112-promoted-disk-moves-again.md).
Found by the review of 7da652d4.

## How it showed

The owner dies between the handoffs of two disks with async standbys, and nothing is left of one instant of the VM. A move of a single disk leaves the VM like that until its disks are together again.

## Cause

A standby that becomes the owner keeps no pin, and only evacuations avoid such a move.

## The fix that was taken back

The record refused to start or redirect a move to the standby of a disk that needs a common point, unless that standby was in sync.

## Attempts to break it

That refused what the manual promises. An owner that is alive can hand its disk to any standby that catches up, by `standby promote` or by `failover --host`, and a protected VM can be moved to
its standbys' host. The acceptance test `a_protected_vm_can_be_moved_to_the_host_of_its_standbys` failed. The disks of a machine that had been migrated there never followed it.
`a_live_owner_may_hand_a_disk_of_a_protected_vm_to_its_async_standby` in `controller/tests/api/protected_vms.rs` now guards the first promise. `a_disk_of_a_protected_vm_may_be_moved_to_its_async_standby` does the same for `move start`.

## The options

They were compared by reading the code, and the last was built.

| option | verdict |
| --- | --- |
| Move into a new copy beside the standby | `expect_room_for` allows a host one live copy of a disk. After a move of a single disk, its owner and its only standby would share a host for as long as the VM is apart, so one fault could take both. `standby promote` would not be covered. |
| Have guests wait for all the standbys before the first handoff | Standbys that are in sync fit together, so a failover could complete the move. It does not cover a single disk, and `vm recover` would still fail. |
| Copy the pinned cut with `CopyStore::recover` before the handoff | It leaves the guest's path alone, but every promotion waits for a whole copy, and for the space. The common point moves on meanwhile, so either cuts stop or all the VM's disks are copied. It needs a new kind of copy in the record. This is the fallback. |
| **Keep the pins on the promoted copy until the VM has a new common point** | Recommended. It refuses nothing, covers a single disk, and reuses the undo files. Until then, the first overwrite of each block costs a read and a synced write. |

## Fix

An asynchronous standby of a unit keeps its pins when it becomes the owner (`volume/src/replica/standby/promoted.rs`). While it has any, the image shows each write to them first.
That one hook covers the tracker's batches, the replay of its logs after a crash, and writes without a tracker. If the old blocks cannot be saved, the pins are durably discarded and the write goes on.
They are also removed when an owner is opened whose image may not fit its other files.

The promoted copy is not listed among the unit's standbys, so its siblings' group stays incomplete and releases nothing. `vm recover` names the copies that it wants, and now accepts a present
or former owner that reports a pin. Every disk is still read at one cut, by that cut's id. The owner releases its pins once its own standbys have a common point, or its disk leaves the unit.

## Test

`lab/simulation/tests/promoted_pins.rs` writes to a promoted copy through kills, power cuts and errors, with and without a tracker, and compares the old cut byte by byte.
`a_vm_is_recovered_after_one_disk_was_handed_to_its_standby_and_the_old_host_died` in the acceptance module `common_points` overwrites the promoted disk, restarts its agent, checks the recovered
instant, and sees the pins released. It failed without the fix.

## Cost

Until the VM has a new common point, a guest's first write to each block of a promoted disk costs a read and synced writes for each pin. That is about a second after `vm move`, but lasts for as long as
the VM stays apart. Each of up to three undo files can then grow to the disk's size. They are given up before they reach the host's reserve. The formats are the same.

## What is left

The standbys are still shown as `seeding` while the disks are apart, so the check from outside keeps its excuse for that.
