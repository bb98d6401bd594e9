# An image that had been deleted or replaced was served in silence

Date: 2027-01-06. Finding: review 720. Status: fixed. Found by a tester of the operator's tools, in session 4.

## How it showed

An operator deleted an imported file. The agent went on confirming flushes into the open file, and nothing said that a move would still save the disk. If a copy had been put in the file's place, its old data was served after an orderly restart.

## Cause

Nothing looked at the open file's links. A close stored the time of whatever file had the image's name.

## Fix

Every five seconds an owner checks that its image still has a name, and raises `copy_error` with the advice to move the disk if it has none. A close stores the time of the open file, so a replacement that lacks later writes is quarantined. An image that had kept another name was [review 731](review-731-renamed-image-is-replaced.md).

If the agent crashes before the operator acts, a replacement is noticed only as far as [review 141](review-141-untracked-image-is-overwritten.md) says.

## Test

`an_image_that_is_deleted_or_replaced_under_its_agent_is_not_lost_in_silence` in the acceptance tests, which was seen to fail without the fix.

## Cost

One `fstat` for each copy every five seconds.
