# A snapshot's writes were lost after the service had rewritten a server's name

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

A disk was plugged in on TCP under its agent's host name. After an external snapshot, the next boot used the disk below the overlay.

## Cause

The service put the agent's address in the stored definition, so libvirt left that out of the snapshot. Only differences that the hook had made were watched, and only the exports' names were compared.

## Fix

The service watches every disk on NBD in which the two definitions differ, whoever has made them so, and compares the servers too. It begins to watch before it edits a definition itself.

## Test

`a_disk_on_nbd_is_watched_whoever_has_made_its_two_definitions_differ` and `two_names_of_one_server_are_different_storage` in `crates/libvirt`.

## Cost

Each change of a domain on NBD takes three more calls of `virsh`. A difference that an operator makes while the service is down is noticed only if the service returns before the snapshot.
