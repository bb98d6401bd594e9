# An unreadable sector in a log or a small file kept the disk down

Date: 2027-01-05. Finding: volume 9. Status: fixed.

Found by the review of 7da652d4.

## How it showed

After an orderly reboot, one sector of the intent log or of `state` could not be read. The copy could not be opened, although its image was whole.

## Cause

Only wrong bytes counted as damage, and a drive reports damage as a read error.

## Fix

`volume/storage/bad_sectors.rs` reads again, block by block and past the page cache. A block that still fails is damage if other data near it can be read. If not, the drive is
failing as a whole, and nothing is given up. Every file of records, every file that holds its value twice, the commit log and the spill use that rule. A bad sector is never taken
for the end of a log. A write that fails because it covers only part of such a block is made again as a whole block.

Direct I/O reports a medium error as `ENODATA`, and not as `EIO`, so that and its relatives count too.

## Test

`an_unreadable_sector_beside_the_image_costs_no_flushed_write` spoils every block of an owner's files in turn. `a_bad_sector_in_any_kind_of_file_breaks_no_promise` is a new random run
that erases blocks, or makes them unreadable, in every kind of file. Both were seen to fail with the fix switched off.

More seeds of that run found a standby that never caught up again: an unreadable block of its unfinished spill failed every later step of each stream that compared it. The block now
counts as different, and is sent again. `a_block_of_the_spill_that_cannot_be_read_does_not_end_the_stream` failed before that.

## Cost

None without a bad sector. A file of one block has no other data to try, so a passing read error there is taken for damage if it outlasts two reads.
