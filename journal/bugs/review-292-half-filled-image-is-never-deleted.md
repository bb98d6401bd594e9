# A creation that was given up left its half-filled image for good

Date: 2027-01-06. Finding: review 292. Status: fixed.

Found by a tester of the fixes for restores and recoveries, in session 2.

## How it showed

The only controller and an agent restarted while that agent was copying a template. The partial image stayed after the disk had been deleted, and nothing listed it
(`lab/defects/drives/restart_leaks_a_half_filled_image.py`). 19d6aebb finished the creation.

## Cause

Since the fix of review 240, the roll call gives such a creation up, and replaces the id of its first copy. No host reports a directory that has no identity yet.

## Fix

The directory has an empty file `filling` until its image is complete, and an agent deletes such directories when it opens a drive. A creation that goes on has always begun anew.

Listing the old id as retired was considered, and is unsafe. If a used copy with that id were put back later, it would become stale.

## Test

`a_half_filled_image_is_deleted_although_the_registry_has_forgotten_it` in `lab/acceptance/tests/acceptance/templates.rs`. It failed without the fix.

## Cost

Two more syncs of a directory for each copied, converted or recovered disk, and one system call for each copy when a drive is opened.
