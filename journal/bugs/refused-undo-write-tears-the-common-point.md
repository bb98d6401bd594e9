# A promoted owner overwrote a block that it had failed to save for the common point

Date: 2027-01-09. Status: fixed. Found by replaying the stories of fixed defects after other fixes.

## How it showed

One disk of a protected VM had been handed to its standby, whose drive then refused new data for three seconds. `vm recover` later gave that disk with a write from after the common point.
`standbys/refused_writes_cost_the_common_point.py owner` failed in four runs of four, and passed at 805ffc35.

## Cause

The error in saving the old block was taken for a bad sector of the image. `Image::apply_around_bad_sectors` then made the write, and the next try saved the new contents as the old.
Since blocks are moved off bad sectors while a copy serves, that followed the first error. 805ffc35 makes the same call once a refusal has lasted, and in recovery.

## Fix

`Image::apply_around_bad_sectors` saves the old blocks first, and writes nothing if it cannot. All three callers pass through it.

## Test

`a_refused_undo_file_is_not_taken_for_a_bad_sector_of_the_image` in `lab/simulation/tests/promoted_pins.rs`, and the story.

## Cost

None.
