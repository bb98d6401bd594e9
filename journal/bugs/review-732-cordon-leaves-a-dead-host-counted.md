# A cordon left the alert of a dead host that had no guests any more

Date: 2027-01-06. Finding: review 732. Status: fixed. Found by a tester of the fix of [review 611](review-611-clone-takes-the-name-of-a-host-with-guests.md), in session 4.

## How it showed

A host that had never owned a disk died with a guest. The operator attached that guest's disk elsewhere by force, and cordoned the host. `host_down` went on firing, where it had ended before.

## Cause

Since that fix, such a host's entry notes its guests all the time. A cordon kept the note, although it was out of date.

## Fix

A cordon of a host that is down goes by the attachments that the host still has, whether or not it has ever owned a disk.

## Test

`a_dead_host_with_no_attachment_left_counts_as_off_on_purpose_once_it_is_cordoned` in the controller's API tests, which was seen to fail without the fix.

## Cost

If a successor is cordoned while it is down, guests that have no attachment no longer keep its name from an identical machine that it has replaced.
