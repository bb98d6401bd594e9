# Nova resumed a deleted disk's memory on its restored namesake

Date: 2027-01-10. Found by: a model, testing OpenStack and libvirt. Status: fixed.

## How it showed

A suspended server's volume was restored from an older backup, and a tool looked at it. The resumed guest read version 11 where it had flushed 19.

## Cause

The restored disk's runs had [the deleted one's names](restored-disk-lets-the-deleted-disks-guest-in.md). The seal of `ended_run` differed, but the driver fetched that only at the resume.

## Fix

The runs have other names now, and the driver [notes the sealed name at the save](look-at-a-suspended-servers-volume-costs-its-memory.md).

## Test

`a_restored_disk_has_the_serial_number_of_the_deleted_one_and_none_of_its_other_names` in `serial.rs`.

## Cost

None.
