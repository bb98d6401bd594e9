# One bad sector made the standby of a protected VM useless

Date: 2027-01-05. Finding: mirror 5. Status: fixed.

Found by the review of 7da652d4.

## How it showed

The standby could not read a block that it was to overwrite. It stopped following its owner, and the VM had no common point from then on.

## Cause

A block is saved for each pin before it is overwritten, and only a lack of space gave the pins up.

## Fix

A bad sector in the old block, or one that refuses the saved block twice, gives the pins up too. The fold then overwrites the block, which repairs it, and the next cut is pinned as usual.
Since [review 380](review-380-refused-writes-cost-the-common-point.md), a refused write no longer gives them up.

## Test

With `Drives::WithBadSectors`, every history of a VM ends by overwriting a block that a standby cannot read. That was seen to fail with the fix switched off.

## Cost

The VM has no common point until the next cut has reached all of its standbys.
