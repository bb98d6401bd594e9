# A dry run overlooked a standby that could not join the others of its VM

Date: 2027-01-06. Finding: review 552. Status: fixed. Found by a tester of the fixes of review 471 and 473, in session 3.

## How it showed

In the case of [review 473](review-473-parted-standby-never-leaves.md), the dry run exited 0 and listed nothing. The evacuation then waited for `vm protect`.

## Cause

The dry run asked whether the VM's disks were together, and not whether its standbys would be. It also took a parted standby to have no common point to lose, which is not the rule by which a standby is replaced.

## Fix

Both now use one rule. The dry run lists a standby whose planned host lacks the standby of a disk that is not leaving, with the advice that the evacuation would give.

## Test

`a_new_standby_that_is_alone_on_its_host_is_blocked_until_the_others_join_it` in the controller's API tests now checks the dry run too. It failed without the fix.

## Cost

None.
