# Saved memory on NBD is restored over a disk that another guest has written, if that disk was hot-plugged or the VM has booted since

Date: 2027-01-06. Finding: review 484. Status: fixed. Found by a tester of the clients and connectors, in session 3.

## How it showed

The restored guest overwrote about a megabyte that a guest on another host had flushed.

## Cause

The registry notes the attachments only of the stored definition's disks, and only for the latest boot. The hook then gave the saved guest the export of the new attachment.

## Fix

The saved XML names each disk's export, and so its id and its attachment. The hook refuses a restore if either differs from the present one. A guest on vhost-user has the same in its rings.

## Test

`machines::saved_memory::it_is_not_resumed_over_a_disk_that_was_attached_elsewhere_before_a_later_boot`. The stand-in for `virsh` now saves the running XML with the memory.

## Cost

None.
