# A backup started a tracker without its task, so the intent log grew without bound

Date: 2027-01-05. Finding: volume 11, exports 16. Status: fixed.

## How it showed

After `backup begin` on a disk with no replica, a guest that did not flush made the logs pass 64 MiB within a minute.
Found by the review of 7da652d4.

## Cause

Only a stream and the opening of a gate started a tracker's task. Without it nothing syncs the image, and a compaction waits for that sync. A template's snapshot had the same gap.

## Fix

As a gate opens, the agent calls `Volume::run_trackers_in_background`. From then on `Volume::track`, which makes every tracker, also starts its task. The simulation does not
make that call, because it drives the task itself.

## Test

`a_tracker_that_a_backup_has_started_applies_writes_that_nobody_flushes` in `crates/volume/tests/backups.rs` failed without the fix. Both scripts pass.

## Cost

None.
