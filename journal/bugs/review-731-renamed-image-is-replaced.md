# An image that was renamed and replaced went unnoticed

Date: 2027-01-06. Finding: review 731. Status: fixed. Found by a tester of the fix of [review 720](review-720-deleted-image-is-served-in-silence.md), in session 4.

## How it showed

An operator renamed an imported file under its running agent, and put a sparse copy in its place. No alert fired. After an orderly restart the disk served the copy, which lacked flushed writes.

## Cause

An image counted as replaced only if the open file had no name left.

## Fix

It counts as replaced whenever another file has its name.

## Test

`an_image_that_is_renamed_and_replaced_under_its_agent_is_not_served_from_the_replacement` in the acceptance tests, which was seen to fail without the fix.

## Cost

One `statx` and one `statfs` for each owner's copy every five seconds.
