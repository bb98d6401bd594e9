# `vm recover` refused while a VM's standbys were being brought together

Date: 2027-01-06. Finding: review 390. Status: fixed. Found by a tester of the fix of review 342, in session 2.

## How it showed

The owner died while mending was bringing a protected VM's standbys to one host. `vm recover` refused and advised `--partial`, although there was a common point. That happened in 9 of 15 runs.

## Cause

The new host had one disk's standby and the other disk's replacement, and the two had reached a common point. The controller rightly had that point held. But when it made the new disks, it looked for
each disk's part only among its standby and its owners, and not in its replacement.

## Fix

A replacement counts among the copies that may have a part in a common point (`possible_holders` in `controller/http/vms/recovery.rs`).

## Test

`a_vm_is_recovered_from_a_point_that_a_replacement_has_a_part_in` in `controller/tests/api/protected_vms.rs`, which failed without the fix.

The story required the very point that it had recovered before the reunion. The new host's common point is rightly newer, so the story now accepts that point or a later one. It still compares every block with one instant.

## Cost

None.
