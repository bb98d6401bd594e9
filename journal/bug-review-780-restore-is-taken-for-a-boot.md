# A restore was taken for a boot, and its guest got only errors

Date: 2027-01-06. Finding: review 780. Status: fixed. Found by a tester of the fixes of review 645 to 650, in session 4.

## How it showed

A paused VM was migrated, and was then saved and restored more than once, on a host where another hook took a few seconds. When it was resumed, every request failed. That was
[review 263](bug-review-263-restore-bars-a-vm-that-arrived-paused.md) again, and the fix of review 645 had caused it.

## Cause

The hook's second call for a restore looks like that of a boot. It was told from one only by the note that the machine runs, which a report between the two calls replaced.

## Fix

The machine's entry notes whether the latest call was the first of a restore. Only the next call changes that.

## Test

`a_report_between_the_two_calls_of_a_restore_does_not_make_it_a_boot` in the controller's API tests, which was seen to fail without the fix.

## Cost

The entry has one more field, which an older controller ignores.
