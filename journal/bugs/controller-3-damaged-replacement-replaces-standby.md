# A replacement that was known to be damaged took the place of a sound standby

Date: 2027-01-05. Finding: controller 3. Status: fixed. Found by the review of 7da652d4.

## How it showed

`disk verify` had found a difference in a prepared replacement, and the evacuation made it the standby all the same. After the owner's death, only the damaged block could be recovered.

## Cause

The rules for a move looked at the differences, and the rule for a replacement did not.

## Fix

The record refuses to make such a copy the standby. The leader keeps it for an operator, and seeds a new replacement on the same host.

## Test

`a_replacement_that_differs_does_not_become_the_standby` in `ownership/tests/record.rs`.

## Cost

The disk is copied once more, and the kept copy takes space until an operator discards it.

## Attempts to break it

The rules were read again, for a difference that is found while the replacement is enrolled and for a cluster of version 8, and the story was run again. Nothing was found.
