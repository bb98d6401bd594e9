# A VM that migrates while the controllers are down freezes at its first write

Date: 2027-01-06. Finding: history 9. Status: open, because the wait is what keeps the data safe. Found by a tester who went through the project's history.

## How it shows

A disk is attached with `--migrating`, and the last controller dies before the switch. The migrated guest's first write is answered only once a controller is back. Nothing is lost.

## Why the owner cannot decide alone

The finding proposes that the owner let the newcomer write, store that on itself and on its sync standby, and tell the registry later. An owner cannot tell controllers that are down from controllers that it cannot
reach, and those go on deciding.

- The migration may have been given up meanwhile, and the registry may have ended the newcomer's attachment so that the source can resume. An owner that had let the newcomer in would have fenced the source for good, and
  the registry the newcomer. The VM would be left with no guest that may write, or with acknowledged writes from the guest that was destroyed.
- A VM's disks may have different owners. Only the registry makes them all choose the same guest. Without it, two guests can each write one disk, which was [libvirt 2](bug-libvirt-2-two-guests-write-one-disk-each.md).

Both could be avoided only if the registry gave up its right to end an attachment once it has allowed a migration. A silent owner would then block every abandoned migration instead, which is the more common fault.
So the wait stays, and [concepts.md](../docs/concepts.md) now lists it. The story stays as an expected failure.
