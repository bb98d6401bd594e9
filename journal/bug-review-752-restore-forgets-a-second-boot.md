# A restore of the registry forgot a second boot

Date: 2027-01-06. Finding: review 752. Status: fixed. Found by a tester of the fix of review 600, in session 4.

## How it showed

A VM had passed through birch and was idle on cedar. It was booted again on birch, and the registry was restored before that boot wrote. The boot wrote, and the migrated VM then wrote from its old cache.

## Cause

Before [review 600](bug-review-600-stray-start-fences-a-sound-migration.md) was fixed, such a boot changed the list of attachments, which copies store. Since then it is noted only in the record's lineage.

## Fix

Every open copy remembers the boots that its records have listed. The owner has the registry record those that still matter again before each step of a newcomer (`repeat_boots` in `copy/attachments.rs`).

## Test

`a_restored_registry_is_told_again_of_a_boot_on_a_third_attachment` in the acceptance tests, which was seen to fail without the fix.

## Cost

While such a boot is pending, each step of a newcomer makes one more compare-and-swap for it. Other disks make none.

## What stays open (review 753)

The copy's memory does not outlast its agent, so a restore together with a restart of the owner's agent still forgets the boot. No fix has been built. The boots would have to be stored and merged with the attachments, which changes a copy's files.
The fix of review 600 stays, because the bug that it fixed needed no fault, and this one needs two between a second boot and its first write.
