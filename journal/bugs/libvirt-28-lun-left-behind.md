# A domain that was shut off was moved without its LUN

Date: 2027-01-05. Finding: libvirt 28. Status: fixed. Found by the review of 7da652d4.

## How it showed

`vm move` moved the definition of a domain with a writable LUN, which would have opened the new host's `/dev/sdb` at its next boot.

## Cause

Only elements with `device='disk'` in a file or on a block device tied a domain to its host.

## Fix

All foreign storage does, unless it is on the network. That includes LUNs, floppies, SCSI devices and directories of the host, and the sockets of other vhost-user servers.

## Test

`xml::tests::all_writable_storage_without_an_attachment_is_foreign`. The older test beside it had another server's socket in a domain that it expected to have no local state, and now uses one of Tidewater's there.

## Cost

Such a domain must be started before it can be moved.

## Attempts to break it

Its scenario passed again with the other fixes to libvirt in place, and reading the code found no way round the fix.
