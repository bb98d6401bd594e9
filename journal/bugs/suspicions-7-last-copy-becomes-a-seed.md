# A stale copy was given up as a seed for an owner that had just died

Date: 2027-01-05. Finding: suspicions 7. Status: fixed. Found by the review of 7da652d4.

## How it showed

A move or a new standby was ordered to the former owner's host within 5 s of the owner's death. No stream ever started, and no command could recover the untouched image.

## Cause

The owner still counted as up, so the stale copy was discarded as the seed. The agent turned it into an empty replica at once.

## Fix

An agent leaves such a seed alone, and does not make the replica, until the owner opens its stream. The leader takes the discard back if the owner is lost first, or if
the replica is dropped before it was made.

## Test

`a_stale_copy_is_not_given_up_as_a_seed_for_an_owner_that_has_just_died` in `lab/acceptance`.

## Cost

The replica is made when its first stream arrives, which delays that stream by a few syncs. If the owner was only away, the replica is then copied in full, and the stale
copy stays until it expires.

## Attempts to break it

The wait ended before the stream was authorized, so any host of the cluster could have the last copy overwritten by asking for a stream. Now only the recorded owner ends it.
The test is `only_the_owner_can_have_a_stale_copy_given_up_as_a_seed` in `lab/acceptance`. Both stories were run again.
