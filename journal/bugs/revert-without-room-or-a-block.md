# A revert stopped halfway, for lack of room or of one block

Date: 2027-01-10. Status: fixed.

## How it showed

A model that tested snapshots saw a revert refused beside a stale copy, and one that could never end because the owner's snapshot lacked a block. Reading the code showed that a revert to the newest snapshot was not checked for the holes that it fills.

## Cause

Only the controller judged the room, from totals. One failed read of the snapshot failed the whole step.

## Fix

The owner counts what the revert will take and claims that. Until it has reported so, the revert does not begin, and if that does not fit, it is called off for all of the VM's disks.
A lost block is fetched from another copy. If none has it, and the disk has no replica, it is marked as lost after 25 s.

## Test

`a_revert_that_one_owner_has_no_room_for_is_called_off_for_all` in the controller's tests. `a_revert_whose_holes_do_not_fit_changes_nothing_until_there_is_room`, `a_revert_gets_a_block_that_its_snapshot_has_lost_from_the_standby` and `a_lone_disk_goes_back_to_all_of_a_snapshot_but_the_block_that_this_has_lost` in the acceptance tests.

## Cost

Reports have one more optional field. The order keeps guests out while the owner counts, and outdates saved memory even if it is then called off.
The claim holds against Tidewater's copies and saves, but not against another program, nor against a guest's write into a hole. A replica refuses the mark of a block that it has a version of, so with one the revert waits, and says why.
