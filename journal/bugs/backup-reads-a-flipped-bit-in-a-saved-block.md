# A backup reads a flipped bit in a block that was saved for it, with no error

Date: 2027-01-09. Found by: independent testing of the checksums. Status: fixed.

## How it showed

A guest overwrote a block during a backup, and the drive flipped a bit of the saved old contents. The backup read that, and `backup end` exited 0.

## Cause

Only images had checksums. A snapshot's saved blocks had none, be it a backup's, a clone's or a stream's.

## Fix

Each snapshot keeps the checksums of its saved blocks in a sparse file with no name, and is disconnected at a mismatch. In memory they could take 2 GiB for one reader.

## Test

`lab/defects/damage/backup_reads_a_flipped_bit_in_a_saved_block.py`

## Cost

Each saved piece takes one more hash and one small write to the page cache, and its read one more hash. That file takes up to a thousandth of the disk's size, and one descriptor.
