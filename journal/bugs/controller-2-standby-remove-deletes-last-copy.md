# `standby remove` deleted the last copy of a disk whose owner was down

Date: 2027-01-05. Finding: controller 2. Status: fixed. Found by the review of 7da652d4.

## How it showed

The owner's host had died. `standby remove` exited 0, and the image of the standby, which had every write, was erased.

## Cause

A dropped replica was kept only if the owner had reported a loss. A host that is down reports nothing.

## Fix

A removed standby is kept whenever the owner may be lacking. The request first waits until the owner's host has reported again, or is known to be down.

## Test

`a_standby_that_is_removed_just_after_its_owner_has_died_is_kept` in `controller/tests/api/standbys.rs`.

## Cost

The command takes up to two seconds longer, and up to five if the owner has just died.

## Attempts to break it

The order of the checks was read again, with an owner that dies just before the command and with a replacement under way, and the story was run again. Nothing was found. An owner that dies just after
its fresh report still loses its standby, as it would a moment after the command.
