# A dry run exited 0 for an evacuation that could never end

Date: 2027-01-05. Finding: controller 18. Status: fixed.
Found by the review of 7da652d4.

## How it showed

A disk and its standby both had to leave, and only one host was outside. The evacuation was accepted, cordoned the hosts, and never ended.

## Cause

The check is one round of planning, which puts off a standby whose disk must move first.

## Fix

The forecast also looks for a host for each such standby, other than the disk's destination.

## Test

`an_evacuation_needs_two_other_hosts_for_a_disk_and_its_standby` in `controller/tests/api/evacuations.rs`.

## Cost

None.

## Attempts to break it

The change was read again, and the story was run again. Nothing new was found. Each standby was checked by itself, which was [mended later](new-dry-run-does-not-add-up-standbys.md).
