# A fence that `disk attach --force` had confirmed was lost

Date: 2027-01-05. Finding: ownership 6. Status: fixed. Found by the review of 7da652d4.

## How it showed

A sync standby's link to the controller was slow, and the machine with the owner and the registry died. After a restore, a waiver and a promotion, the fenced guest wrote again.

## Cause

Only the owner had to store a fence before it was confirmed, and a standby heard of it only through its orders.

## Fix

The owner sends each list that it enforces to a standby that is in sync, with a new request on the peer port. It reports whether that standby has stored the list, and no fence is confirmed until then. Waiting for the
standby's own report would have been simpler, but a standby that is cut off from the controllers would then block every fence.

## Test

`an_attach_waits_for_an_owner_that_serves_and_for_its_standby` in the controller's tests. Every acceptance test that attaches a disk with a sync standby needs the new request to work.

## Cost

A change of attachments takes one more connection and one more sync. No guest waits for those. The protocol has a new request, and reports have a new field. Both are used only at cluster version 9.

## Attempts to break it

An async standby is not waited for, but its promotion needs `--force`, which ends the write session and so stops the old guest too. This was only read. Nothing else was found.
