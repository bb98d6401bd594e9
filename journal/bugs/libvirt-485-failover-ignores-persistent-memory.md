# A failover starts a VM that has persistent memory in a file, on another host's file of that name

Date: 2027-01-06. Finding: review 485. Status: fixed. Found by a tester of the clients and connectors, in session 3.

## How it showed

`failover --wait` exited 0 and started a VM with an NVDIMM on a host where that path had other contents.

## Cause

Only disks, directories and SCSI devices counted as storage that is not Tidewater's.

## Fix

NVDIMM and virtio-pmem devices count too.

## Test

`xml::tests::all_writable_storage_without_an_attachment_is_foreign` in the libvirt crate.

## Cost

Such a VM is left to the operator after a failover, and must be running to be moved.
