# A returning host booted its old domain on a mix of current and outdated disks

Date: 2027-01-05. Finding: libvirt 6. Status: fixed. Found by the review of 7da652d4.

## How it showed

One disk of a VM was promoted, and another was recovered under a new name. When the lost host returned, it started the old domain on the current root disk and the outdated data disk.

## Cause

The lost disk kept its attachment, and any one attachment was taken to mean that an operator had given the VM back to that host.

## Fix

A VM counts as given back only if every one of its disks is attached to the host. A boot elsewhere also bars the former host whenever its libvirt service has not reported, which a new leader used to overlook for ten seconds.

## Test

`machines::restarts::an_old_domain_stays_barred_although_a_lost_disk_is_still_attached_to_its_host` in `lab/acceptance`.

## Cost

To give a VM back by hand, an operator must attach even the disks that its domain does not use. `vm move` needs nothing new.

## Attempts to break it

Its scenarios passed again with the other fixes to libvirt in place. Giving back only some of the disks leaves the old domain barred. Giving back all of them let its saved memory through, which [finding 8](libvirt-8-saved-memory-over-an-older-disk.md) now covers.
