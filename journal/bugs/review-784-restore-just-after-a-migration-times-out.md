# A restore just after a migration fails after ten seconds

Date: 2027-01-06. Finding: review 784. Status: fixed later, as [memory-was-guessed](memory-was-guessed.md) says. Found by a tester of the fixes of review 645 to 650, in session 4.

## How it showed

A VM migrated, and was saved and restored on its new host at once. The restore failed after ten seconds, and said to try again. The memory was kept, and the next try succeeded.

## Cause

The restore's hook waits for the verdict on the migration. That waits for an answer from the destination's libvirt, which gives none while a hook runs.

## Why it is open

No fix was built. Letting the restore in before the verdict could resume memory whose source has since been resumed too.

## Test

The story is an expected failure.
