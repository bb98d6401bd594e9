# A VM that migrates while the controllers are down freezes at its first write

Date: 2027-01-06. Finding: history 9. Status: open, because the wait is what keeps the data safe. Found by a tester who went through the project's history.

## How it shows

A disk is attached with `--migrating`, and the last controller dies before the switch. The migrated guest's first write is answered only once a controller is back. Nothing is lost.

## Why the owner cannot decide alone

The finding proposes that the owner let the newcomer write, store that on itself and on its sync standby, and tell the registry later. An owner cannot tell controllers that are down from controllers that it cannot
reach, and those go on deciding.

- The migration may have been given up meanwhile, and the registry may have ended the newcomer's attachment so that the source can resume. An owner that had let the newcomer in would have fenced the source for good, and
  the registry the newcomer. The VM would be left with no guest that may write, or with acknowledged writes from the guest that was destroyed.
- A VM's disks may have different owners. Only the registry makes them all choose the same guest. Without it, two guests can each write one disk, which was [libvirt 2](libvirt-2-two-guests-write-one-disk-each.md).

## Why no fix is possible

Take the story, and a second history in which the controllers are up but cut off from the owner and the new host. In the second, the operator gives the migration up and detaches the new host, which the registry
confirms. The owner and the new host receive the same messages in both, and no promise may rest on a clock. So an owner that serves the write in the story serves it in the second history too, where it comes from a
guest that has been fenced (P58), and where it fences the source that the registry has kept.

The only way out is for the registry to give up its right to end an attachment without the owner, once it has allowed a migration. Then an owner that has died blocks the failover of its disk, which is promised to work.
Having the owner ask its standby instead helps only disks with a sync standby, and still lets a VM's disks choose different guests. The wait costs time and no data.

So the wait stays, and [concepts.md](../../docs/concepts.md) now lists it. The story stays as an expected failure.
