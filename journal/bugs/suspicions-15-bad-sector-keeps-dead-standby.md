# An owner with an unwritable sector never dropped a dead sync standby

Date: 2027-01-05. Finding: suspicions 15. Status: fixed.

Found by the review of 7da652d4.

## How it showed

The image refused a staged write, and the sync standby then died. Reads of sound blocks waited, and `standby remove` did not end that.

## Cause

An owner keeps a lost standby while guests wait for its own device, and a write that was being refused counted as such a wait.

## Fix

A device that refuses a write has answered, so that no longer counts. The exception is a standby that is being promoted: the owner cannot hand over, and must not win a race against the
standby that has fenced it. An owner whose record has no standby any more drops it whatever its device does.

## Test

`a_write_that_a_bad_sector_keeps_refusing_is_given_up_and_the_rest_is_served` checks that such a device is not waited for, and was seen to fail with the fix switched off.
`a_promotion_takes_the_disk_from_an_image_that_refuses_a_write`, in the acceptance tests, guards the exception.

## Cost

A standby that is out of reach for a moment while the owner's image refuses a write loses its mark, and cannot be promoted until that write has landed or has been given up.
