# A drive that refused writes for a second cost a VM its common point

Date: 2027-01-06. Finding: review 380. Status: fixed.

## How it showed

`the_standbys_of_whole_vms_keep_a_point_in_common_under_faults` reported `CommonPointLost` at cb5452a6, with seed 998510272. The drive of the standbys' host had refused writes for 1.4 seconds,
and its agent had logged "a standby cannot keep its common point". The VM was being moved, so no new cut was taken, and `vm recover` found no point in common.
Found by the torture test in the full suite, in session 2.

## Cause

The fix for [mirror 5](mirror-5-bad-sector-wedges-vm-standby.md) took two refused writes to an undo file for a bad sector, and gave the pins up. A drive that refuses every write for a moment
looks the same. It showed rarely, because a standby must be folding past a pin at that moment, and a new cut usually follows at once.

## Fix

A refused write is no longer damage (`Undo::save`). Its blocks are punched out of the undo file and written once more, which lets the file system choose other sectors. If that fails too, the fold
fails before it has changed those blocks in the image, and is tried again with the pins intact. An old block that cannot be read still gives the pins up, because the common point has then lost it.

## Test

`a_standby_keeps_its_cut_while_its_drive_refuses_writes` and `a_standby_keeps_its_cut_and_goes_on_past_an_unwritable_sector_in_its_undo_file`, in `lab/simulation/tests/promoted_pins.rs`, both
failed without the fix. The torture test was not changed. The story `refused_writes_cost_the_common_point.py` was written later, and also fails without the fix.

## Cost

If a sector refuses writes for good, and the file system gives the undo file that same sector at every try, the standby keeps its common point and does not advance. It reports `standby_error`, and
must be replaced. It used to advance without a common point. That could not be brought about on ext4: in the story `run`, up to 128 KiB around the refused block stay bad, and the standby goes on.
A drive that refuses every new block is one that has failed, and no promise has a standby advance on that. A promoted standby had the same defect, as [review 432](review-432-refused-writes-cost-an-owner-its-pins.md).
