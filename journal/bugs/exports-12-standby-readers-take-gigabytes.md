# One tenant could take gigabytes of its standby's host's memory

Date: 2027-01-05. Finding: exports 12. Status: fixed.

## How it showed

With 32 connections to the standby of an empty disk of 2 TiB, and 32,768 small trims, that agent grew by 2 GiB.
Found by the review of 7da652d4.

## Cause

Each reader has a bitmap and an index of its own. Its limit counted only saved data, of which holes have none.

## Fix

The readers that tenants open on a host share 192 MiB (`volume/replica/reader_budget.rs`). Beyond that, the disk whose readers use most loses its largest one, so that a tenant cannot oust another's reader
with many small ones. A disconnected reader frees its bitmap at once.

## Test

`the_disk_whose_readers_use_most_of_the_hosts_memory_loses_them` in `lab/simulation/tests/standby_space.rs`. It failed with the fix switched off.

## Cost

Honest readers can be disconnected too, if several read disks of terabytes on one host while their guests write all over them.
