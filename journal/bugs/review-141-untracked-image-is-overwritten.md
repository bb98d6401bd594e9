# A disk with no standby served an older image

Date: 2027-01-06. Findings: review 280, which is fixed, and review 141, which is open.

Found by the fixer of history 3, while trying its stories on a disk with no standby.

## How it showed

An agent was killed, and yesterday's `image.raw` was copied over today's. Or an imported file's volume was reverted, on a file system that keeps neither
extended attributes nor times. The disk then served the old data with no alert.

## Cause

[The samples](history-3-overwritten-image-is-served.md) are in the intent log, and an owner with no replica and no backup has none.

## Fix

Such an owner keeps one sample in the file `last-write` (`volume/volume/last_write.rs`). Before a report, if the guest has flushed all its writes, the owner stores the checksum of the
block that was written last. A write to that block first withdraws the sample durably, and so does the start of tracking. The image must therefore hold a stored sample after any
crash, and one that does not is quarantined. No clock is involved. An imported file is sampled only if it has refused the sync counter, and is judged only if it has the time at which it was closed.

## Test

`an_untracked_image_that_lacks_its_last_write_after_a_kill_is_quarantined_for_good`, in `crates/volume/tests/parted_images.rs`, fails without the check.
`no_crash_quarantines_an_untracked_owner_whose_last_write_is_sampled`, in `lab/simulation/tests/reverted_images.rs`, kills healthy owners and cuts their power at random operations. It
catches the mutant `sample-not-withdrawn`.

## Cost

For each report that follows a flush, an untracked owner may take two more syncs and read 4 KiB. One write in that interval may wait for those, and for one more sync, if it is to the sampled block.
Every untracked write takes a short lock. None of this has been measured. `last-write` is a new file. A drive that silently damages the sampled block while the agent is down gets the copy quarantined.

## What is left

**An imported file that is overwritten with a plain `cp` cannot be noticed.** [disks.md](../../docs/disks.md#from-a-raw-image) promises that a disk has what was written to its file after an orderly
stop. A program that writes yesterday's bytes leaves the same contents, the same inode and the same times as `cp` does. So any rule that refuses the one refuses the other. With a
standby the sample decides against the edit, because the disk is then rebuilt. With none, that would take the only copy of a healthy disk out of service whenever an operator has repaired its file system, since a repair
writes the very blocks that a guest writes last.

**One sample shows only an image that is older than it.** There is none while the guest is rewriting that block, until it has next flushed all its writes at the time of a report, and none between an
agent's start and the first such flush. Closing that gap takes a durable record before every write, which is what tracking is. A standby or a backup turns that on.
