# `disk recover` could never make a disk of a standby that could not grow

Date: 2027-01-05. Finding: upgrades 5. Status: fixed.

## How it showed

A disk grew past 16 TiB while its standby on ext4 was down. After the owner's death, every recovery failed with "File too large".
Found by the review of 7da652d4.

## Cause

The new disk got the record's size, and not that of the copy from which it was made.

## Fix

`disk recover` and `vm recover` now give the new disk the size of that copy. Only a sound standby that is about to grow gets the record's size. The report of that size may be old, so an agent now refuses
a recovery whose source is larger than the new disk, where it used to cut the end off.

## Test

The API test `a_standby_that_could_not_grow_is_recovered_at_its_own_size`. It failed with the fix switched off.

## Cost

A disk that is recovered from a stale copy has the size that the disk had then, and not its latest.
