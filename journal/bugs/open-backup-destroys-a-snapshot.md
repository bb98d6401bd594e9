# An open backup destroyed a snapshot

Date: 2027-01-10. Status: fixed.

## How it showed

A backup's old blocks filled the drive. The backup was given up, and so was a snapshot that needed no more space. Found by a model, testing snapshots.

## Cause

The backup's layer was freed only by a later merge, and the write went straight on to drop the oldest snapshot.

## Fix

Layers that nobody wants are merged before anything else gives way, and no snapshot gives way at all. A write whose old blocks do not fit is refused before it is acknowledged.

## Test

`two_disks_on_a_small_drive_keep_their_snapshots_and_their_acknowledged_writes` in `lab/simulation/tests/snapshots/shared_drive.rs`, and `a_full_host_keeps_its_snapshots_and_refuses_only_the_overwrites_that_need_room` in the acceptance tests. That replaces the test of the old rule, by which a full host gave up its oldest snapshot.

## Cost

A full host refuses some overwrites. See [the design](../room-for-snapshots.md).
