# On XFS a flushed write was moved from one bad block to another

Date: 2027-01-06. Finding: review 201. Status: fixed.

Found by a tester of the fixes for bad sectors, in session 2.

## How it showed

Four adjacent blocks of an image refused a write that the commit log had. Recovery moved two of them, and then failed at the third for ever. No data was lost, but the disk stayed down.

## Cause

A block was moved by punching it and writing it again. XFS filled the hole with a bad block that had just been freed, and did the same at each later try. It also gave such blocks to new small files.

## Fix

The block is first written to a file of its own, and synced. The image then shares that block, which is known to be sound. A file system that cannot share blocks punches as before, and ext4 got past 15
adjacent bad blocks in that way. A file that has been given a bad block is [set aside](review-200-unwritable-sector-in-the-intent-log.md). That alone was tried first, and did not help.

## Test

`a_flushed_write_is_moved_off_several_bad_blocks_on_xfs`, in `lab/acceptance/tests/acceptance/failing_devices.rs`. It was seen to fail without the fix.

## Cost

One more sync for each block that is moved. Recovery may take several tries, which are two seconds apart. It was tried with up to 15 bad blocks. [Review 295](review-295-many-bad-blocks-keep-a-disk-down.md) has since dealt with more.
An XFS that was made without reflinks may still keep the copy closed.
