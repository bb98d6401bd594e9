# An evacuation or a return never ended if a unit's replacements were not all on one host

Date: 2027-01-05. Finding: promises 5. Status: fixed.
Found by the review of 7da652d4.

## How it showed

`--wait` never returned, nothing was listed as blocked, and no alert fired.

## Cause

Standbys that are together are never parted, but the planner took any replacement to be under way. A return took back only the standbys that had left.

## Fix

The planner chooses one host for a unit in every round. It prefers one that has some of the replacements, and moves the others there. A return takes all of a unit's standbys or none.

## Test

`the_replacements_of_a_unit_are_brought_to_one_host` in `controller/tests/planner/standbys.rs`, and `a_return_takes_along_a_standby_that_its_unit_has_gained` in `controller/tests/api/whole_vms.rs`. Both failed without the fix.

## Cost

A replacement on the wrong host is seeded again.
