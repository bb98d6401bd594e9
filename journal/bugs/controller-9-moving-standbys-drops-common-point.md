# Moving the standbys of a VM that had gained a disk gave up its only common point

Date: 2027-01-05. Finding: controller 9. Status: fixed. Found by the review of 7da652d4.

## How it showed

`vm protect --to` replaced the old standbys at once. The owner died while the new disk was being seeded, and `vm recover --partial` was refused.

## Cause

The old host had no standby of the new disk, so it counted as having no common point to lose. For the same reason no recovery would read from it.

## Fix

The old standbys stay unless their host itself reports that it has no common point, or is down and lacks one of the disks. `vm recover --partial` prefers a host that
reports a common point, and holds that point on the standbys that are there.

## Test

`a_vm_that_has_gained_a_disk_keeps_its_common_point_while_its_standbys_move` in `controller/tests/api/protected_vms.rs`.

## Cost

The old standbys stay for as long as the new disk is being seeded.

## Attempts to break it

The change was read again, and the story was run again. Nothing was found.
