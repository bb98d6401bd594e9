# A fenced guest from before the upgrade came back to life when it was migrated

Date: 2027-01-05. Finding: review 53. Status: fixed. Found in session 1, during the fixes of the defects from the review of 7da652d4.

## How it showed

A VM on vhost-user was paused before its disk had a lineage, and was then fenced. After a migration it overwrote its successor's flushed data.

## Cause

Its rings had no mark, and the destination took a ring without a mark for a new one. A ring whose mark named only a write session passed too.

## Fix

A lineage now begins by noting its *founder*, the attachment of the disk's guest at that time. A ring that has been used and names no attachment counts as the founder's, and is judged like any other.
There is no founder if a fenced host is still listed then, because that host's guest would look the same.

## Test

`a_guest_whose_rings_name_no_attachment_goes_on_only_until_it_has_been_replaced` in `vhost`, which was seen to fail without the fix, and `a_guest_from_before_the_lineage_is_admitted_only_if_it_cannot_have_been_replaced` in `ownership`.

## Cost

The lineage has one more field. A rightful guest gets errors if it has been paused or saved since before its disk's lineage began, and a host that was fenced before then had not been detached.
A migration that takes place before `upgrade finish` is still judged by the rules of version 8, whose records cannot hold a lineage.
