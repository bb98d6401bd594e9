# A revert claimed too little room

Date: 2027-01-10. Status: fixed.

## How it showed

A revert began, filled its drive, and left the disk half reverted and unserved. Found by a model that tested [the claim](revert-without-room-or-a-block.md).

## Cause

The revert wrote each MiB whole, with its zeroes, while only the snapshot's data was counted. Nothing was counted beyond the snapshot's size, nor for blocks that a clone shares, nor for a layer's heads.

## Fix

Blocks of zeroes are trimmed, and the other three are counted (`Volume::room_to_revert`).

## Test

`revert_that_does_not_fit_is_begun.py` and `revert_of_a_cloned_disk_does_not_fit.py`.

## Cost

A revert to a snapshot whose data and zeroes alternate makes more requests.
