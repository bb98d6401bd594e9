# A replaced machine got its name back because it was the last to have been heard

Date: 2027-01-06. Finding: review 478. Status: fixed. Found by a developer, as the cause of a test that failed in one run of four, in session 3.

## How it showed

`only_the_registered_machine_gets_a_former_directory_in_at_the_registered_address` failed now and then, because the replaced machine was given orders.

## Cause

The leader takes an agent for the registered one if it has the boot and the address of the last that it has heard. A successor is registered a moment before its report is taken. If it died in between, the last to have been heard was the machine that it had replaced.

## Fix

What was last heard counts only if it did not come from a directory that the registry lists as replaced.

## Test

`a_machine_that_was_replaced_is_turned_away_although_it_was_the_last_to_be_heard` in the controller's API tests. It failed without the fix.

## Cost

None.
