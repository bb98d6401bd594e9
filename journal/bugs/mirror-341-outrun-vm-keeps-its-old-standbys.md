# A protected VM's standbys were never replaced while its guest outran the link

Date: 2027-01-06. Finding: review 341. Status: fixed.
Found by a tester of the fix of [review 150](mirror-150-outrun-vm-gets-no-common-point.md), in session 2.

## How it showed

A guest wrote at twice what the link carried, and the host of its VM's standbys was evacuated. The standbys had not moved after 90 s. With a slow guest they moved in 4 s. `vm protect --to` did not end either.

## Cause

A replacement takes over from a standby that is behind once its own point is the newer. That rule left protected VMs out, because their replacements could get no common point. The fix of review 150 gave them one, but left the exception.

## Fix

The rule now holds for them too, once the new host has reported a common point. The lags that it compares are those of the two common points. All of a VM's disks change over at once, so a disk whose stream to
the replacement is caught up need not also be ahead of its old standby, just as in an ordinary replacement.

## Test

`standbys_that_never_catch_up_take_over_once_their_common_point_is_the_newer` in `controller/tests/api/protected_vms.rs`, which fails without the fix.

## Cost

None is known.
