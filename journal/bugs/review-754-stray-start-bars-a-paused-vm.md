# A stray start barred a paused VM that had migrated twice

Date: 2027-01-06. Finding: review 754. Status: fixed. Found by a tester of the fix of review 600, in session 4.

## How it showed

A VM on vhost-user had read on birch, and had arrived paused on cedar. A hypervisor was started on ash, which could still write, and made no request. Birch was detached, and the VM got only errors once it was resumed.

## Cause

The lineage keeps a detached source only while no write can have passed the registry unseen. It demanded that the same newcomer had read before and after the change.
With the fix of [review 600](review-600-stray-start-fences-a-sound-migration.md), cedar was marked only in the change that detaches birch.

## Fix

That fix was undone.

## Test

Only the story, since the code at fault is gone.

## Cost

Review 600 is open again.
