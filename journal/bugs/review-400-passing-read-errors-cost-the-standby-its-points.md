# A drive that failed reads for a second cost a standby its recovery point, or its VM's common point

Date: 2027-01-06. Finding: review 400 and review 436. Status: fixed.

## How it showed

`the_standbys_of_whole_vms_keep_a_point_in_common_under_faults` reported `CommonPointLost` in CI, with seed 2345058757. That seed showed it again in one of ten runs, and
`torture run --mix vms --faults FailingReads` in three of seven. Each time, the drive of the standbys' host had failed reads for a few seconds. Its agent had logged "a standby's common point is damaged",
or "a standby's staging is damaged". The second is worse, and needs no VM: the standby gives up its own recovery point, and if its owner has died, `disk recover` has nothing to read.
Found by the torture test in CI, after session 2, and again in session 3 with seed 3270788438, as review 436. CI's logs show the same: reads failed for 1.7 s, and the pins were given up after 0.3 s.

## Cause

Since [a bad sector costs only its own block](mirror-5-bad-sector-wedges-vm-standby.md), a block counted as a bad sector at its first failed read, if the drive answered elsewhere in the file or the file was too small to tell.
A standby took that for damage, and durably discarded what the block belonged to. A fault that covers only some blocks, or that ends between the read and the probe, looks the same and passes.
[Review 380](review-380-refused-writes-cost-the-common-point.md) had mended this for writes only.

## Fix

A standby takes an unreadable block for damage only if it has been unable to reload its files for 25 s (`volume/replica/patience.rs`). Until then the step fails with an error that is reported, and is tried again.
The rule covers the journal, the spill, the undo files and the old blocks that a pin needs. The time is kept with the drive and not with the copy, because the block may keep the copy from being opened.

## Test

`a_standby_keeps_its_points_while_its_drive_fails_reads_for_a_while` and `a_standby_keeps_its_points_if_its_drive_fails_reads_while_it_is_opened`, in `lab/simulation/tests/promoted_pins.rs`, both
failed without the fix. `a_standby_is_opened_once_a_block_has_stayed_unreadable` shows that a real bad sector is still got past. The torture test's checks, limits and workload are the same. It now also records why an image could not be taken.

## Cost

A real bad sector in those files stops the standby for 25 s before it starts over, and a restart of its agent begins that time again. `disk verify --repair` can fail during that time. Reads that fail for longer still cost the point, as they did before.
A promoted copy still gives up its pins at the first error, because its guest's write must not wait for them. When it is opened, however, it waits like a standby: with a bad sector in an undo file, its disk was served 26 s after its agent's start, and not 0.2 s. A `standby promote` that met a bad sector under a pin took 26 s too.
