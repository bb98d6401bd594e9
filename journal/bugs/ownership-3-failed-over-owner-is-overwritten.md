# After a failover, the old owner's copy was destroyed although it was the newest that was left

Date: 2027-01-05. Finding: ownership 3. Status: fixed. Found by the review of 7da652d4.

## How it showed

The promoted host was rolled back or emptied before the old owner returned. That copy had every write from before the failover, but it was neither kept nor recoverable.

## Cause

A failover discards the old owner at once, and the returning agent made it the seed of an empty standby without having heard from the new owner.

## Fix

The agent waits for the new owner's stream, as in [suspicions 7](suspicions-7-last-copy-becomes-a-seed.md). The leader keeps the old owner's copy if the new owner is
lost, and its host reports a lower position than that copy has.

## Test

`an_owner_that_was_failed_over_is_kept_if_its_successor_has_lost_its_copy` in `lab/acceptance`.

## Cost

As for suspicions 7.

## Attempts to break it

The change was read again, and both stories were run again. Nothing was found.
