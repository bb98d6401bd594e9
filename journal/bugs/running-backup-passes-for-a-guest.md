# The reader of a backup passed for a guest

Date: 2027-01-10. Found by: a model, testing OpenStack and libvirt. Status: fixed.

## How it showed

During a nightly push, a tenant's deletion left a volume in `error_deleting`, a resume was refused, and a stopped VM could not be evacuated.

## Cause

A host's report counted every connection under the disk's name as a guest.

## Fix

The report also counts those to snapshots, backups and uploads. `HostStatus::has_guest_of` leaves out the readers, for every decision about the disk. They still keep their host from being called safe.

## Test

`the_reader_of_a_snapshot_is_no_guest` among the API's tests.

## Cost

Deleting a disk now ends a backup that is being read, without `--force`.
