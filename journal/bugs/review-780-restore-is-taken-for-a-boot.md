# A restore was taken for a boot, and its guest got only errors

Date: 2027-01-06. Finding: review 780. Status: fixed later, as [memory-was-guessed](memory-was-guessed.md) says. Found by a tester of the fixes of review 645 to 650, in session 4.

## How it showed

A paused VM was migrated, and was then saved and restored more than once, on a host where another hook took a few seconds. When it was resumed, every request failed. That was
[review 263](review-263-restore-bars-a-vm-that-arrived-paused.md) again, and the fix of review 645 had caused it.

## Cause

The hook's second call for a restore looks like that of a boot. It was told from one only by the note that the machine runs, which a report between the two calls replaced.

## Why it is open

A fix was made and undone. It noted in the machine's entry that the hook's latest call was the first of a restore. If that restore then failed, the note outlived it, and a much later boot kept outdated memory admissible.
That lost flushed writes (review 812), which is worse than this defect. Nothing tells the hook that a restore has ended between its two calls, and a time limit on the note would only narrow the case.
The fix of review 645 stays, because that defect lost writes too.
