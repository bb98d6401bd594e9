# The two guests of a VM each wrote one of its disks

Date: 2027-01-05. Finding: libvirt 2. Status: fixed. Found by the review of 7da652d4.

## How it showed

libvirt's last reply was lost. The new guest took vda. The old one resumed, got an error from vda, and synced a file to vdb. The new guest was then given vdb too, and its stale cache lost that file.

## Cause

Each disk had a takeover of its own, and the verdict gave the other disks to a guest that had taken one.

## Fix

The transaction that records the first takeover also fences the source on the migration's other disks (`vms/arrival.rs`). A guest that has lost one disk is marked as a second boot on
the next that it asks for. If another host owns one of the disks, that owner might not hear of the fence. So it must first enforce that the new guest has read, which makes the old guest's next write
there wait for the registry.

This covers the migrations that libvirt's hook announces. A VM that is only a label has no list of the disks that migrate together.

## Test

`a_migrated_guest_takes_all_its_disks_with_its_first_write` and `a_guest_that_has_lost_one_disk_takes_no_other` in `machines/arrivals.rs`.

## Cost

The first write of a migrated VM waits for the controller's catalog to be current. If the VM's disks have several owners, and libvirt has yet to confirm the migration, it also waits for the leader and for
a report of each. No format changes.

## Attempts to break it

By reading, an owner that heard of the takeover of one disk, and was cut off before it heard of the others, went on serving the old guest on those. Now
[every owner must first enforce that the new guest has read](libvirt-1-resumed-source-and-new-guest-both-write.md#attempts-to-break-it), and not only those on other hosts.
