# A restore of the registry forgot a second boot

Date: 2027-01-06. Finding: review 752. Status: fixed. Found by a tester of the fix of review 600, in session 4.

## How it showed

A VM had passed through birch and was idle on cedar. It was booted again on birch, and the registry was restored before that boot wrote. The boot wrote, and the migrated VM then wrote from its old cache.

## Cause

Such a boot changes the list of attachments, which copies store. With the fix of [review 600](review-600-stray-start-fences-a-sound-migration.md) it was noted only in the record's lineage.

## Fix

That fix was undone. The owner was first made to remember such boots and to repeat them to the registry, but a restart of its agent then still lost them (the story `restart`).

## Test

`a_restored_registry_does_not_forget_a_boot_on_a_third_attachment` in the acceptance tests, which was seen to fail with the fix of review 600.

## Cost

Review 600 is open again.
