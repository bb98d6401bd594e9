# A backup reads zeroes for a block that has wrongly become a hole, if the guest overwrites it meanwhile

Date: 2027-01-09. Found by: independent testing of the operator's tools, and of the core. Status: fixed.

## How it showed

A hole was punched into an image. A backup got an error there, but zeroes once the guest had written that block, and `backup end` exited 0.

## Cause

Each caller that skipped a hole had to check it against the checksums. The saving of old blocks for snapshots did not, and neither did pins, spills or comparisons.

## Fix

`Image::data_in` and `Image::is_hole` check the holes that they skip. Only a stream's first look, which checks its holes as it reads them, and the estimate of density still believe the file system.

## Test

`lab/defects/durability/backup_reads_zeroes_for_a_block_that_became_a_hole.py`

## Cost

Skipping a hole looks at each 4 MiB of it in memory, and reads the table where that has sums. It was not measured.
