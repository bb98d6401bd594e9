# One unwritable sector took a tracked disk down

Date: 2027-01-05. Finding: volume 7. Status: fixed.

Found by the review of 7da652d4.

## How it showed

After one write to a bad sector every write failed, a move never ended, and after a restart the disk could not even be read.

## Cause

The write had been acknowledged from the staging log, so it was retried for ever, and recovery needed it in the image too.

## Fix

After 25 s of refusals the tracker tries the write block by block. If at most 256 blocks are refused, the copy is opened anew, as after a failed sync. More than that means that the drive
fails as a whole, and it is waited for as before.

Recovery applies all that the drive takes. It gives up the rest of an unflushed write, and admits a loss. A write in the commit log may have been flushed, so its block is punched and written
again, which puts it elsewhere. The block is first stored in a file of its own, or a power cut could take the sectors that the write does not cover. Unflushed writes are not moved
in this way: if the second write failed too, the old data would be gone, and the copy could not be opened.

## Test

`a_write_that_a_bad_sector_keeps_refusing_is_given_up_and_the_rest_is_served` and `a_flushed_write_is_moved_off_a_bad_sector_whenever_the_power_fails`, in
`lab/simulation/tests/bad_sectors.rs`. Both were seen to fail with the fix switched off. The script has a new story, `committed`.

## Cost

Each write to such a sector costs 25 s of refused writes, and then the disk's guests their connections, even if the sector would have come back later. The file `relocation` is new, and exists only
during a recovery. If another sector of the same block cannot be read, the copy is not opened, because that sector would turn into zeroes.
