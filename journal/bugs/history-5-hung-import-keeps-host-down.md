# One imported image whose volume hung kept a rebooted host down

Date: 2027-01-05. Finding: history 5. Status: fixed.
Found by the review of 7da652d4.

## How it showed

After a reboot the host never reported, and the disks on its sound drive were not served.

## Cause

The first report waited without a limit for every copy, if the host had only `--data`. Three such images could also keep all of their drive's permits to start a copy.

## Fix

On every host, the first report waits until no copy has been opened for 10 s. It lists the others as still being opened, and only their own disks wait for them. An imported image gives its permit back after a second.

The leader used to spare an unreadable copy of a deleted disk only on a host with several drives. It now spares any copy that is still being opened, since it may hold more than the deletion knew of.

## Test

`hung_drives::a_host_with_one_drive_starts_its_disks_while_imported_images_cannot_be_opened`, which was seen to fail on 19d6aebb.

## Cost

A host with several drives, of which one hangs, reports 10 s after its last sound copy has been opened, and no longer 10 s after its start.
