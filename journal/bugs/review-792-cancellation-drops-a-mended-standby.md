# A repeated cancellation dropped the replacement of a dead standby

Date: 2027-01-06. Finding: review 792. Status: fixed. Found by a tester of the fixes of review 630 to 634, in session 4.

## How it showed

An evacuation was cancelled, and its host died later. A repeat of `evacuation cancel` dropped the replacement that was being seeded for a standby there. The seeding began again after the whole of `--replace-standby-after`.

## Cause

The cancellation dropped every replacement that no operator and no later evacuation had ordered.

## Fix

A repeat, or the cancellation of a preparation, leaves the replacement of a standby that is out of service. The first cancellation of a started evacuation still drops it, because that evacuation had taken it over.

## Test

`a_repeated_cancellation_leaves_the_replacement_of_a_dead_standby` in the controller's API tests, which failed without the fix.

## Cost

None.
