# A second disk kept a protected VM from being recovered in part

Date: 2027-01-06. Finding: review 631. Status: fixed. Found by a tester of moves, standbys and evacuations, in session 4.

## How it showed

A protected VM of one disk gained a second, and its host died while that was being seeded. `vm recover --partial` said that the standbys had no point in common. A VM that had had two disks was recovered.

## Cause

A VM of one disk takes no cuts, so it has no common point to keep. No data was lost, and `disk recover` worked.

## Fix

If there is no common point and only one disk's standby has a point, `--partial` recovers that disk from it. The standby's export is still refused until there is a common point, because its readers expect it to fit the other disks.

## Test

`a_vm_whose_second_disk_is_being_seeded_is_recovered_in_part` in the controller's API tests, which failed without the fix.

## Cost

None.
