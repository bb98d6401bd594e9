# An open backup of an idle disk kept its space while other guests got `ENOSPC`

Date: 2027-01-05. Finding: exports 14. Status: fixed.

## How it showed

A backup held 300 MiB of overwritten data. Another disk's guest got errors until that backup was ended.
Found by the review of 7da652d4.

## Cause

A snapshot looked at the free space only when its own disk was written.

## Fix

Every snapshot is listed with the reserve of its drive. `Reserve::reclaim` gives up those that hold space, oldest first, for as long as the file system is about to be full.
The agent calls it every second. So does a guest's write that finds no room, before its second try, so that guest sees no error.

## Test

`an_idle_snapshot_gives_its_space_to_the_guest_of_another_disk` in `crates/volume/tests/full_file_systems.rs` failed without the fix. `idle_backup_fills_host.py` passes.

## Cost

A backup of an idle disk can now be given up on a host that is nearly full, as the documents have always said.
