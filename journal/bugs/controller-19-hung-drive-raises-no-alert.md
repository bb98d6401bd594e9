# A drive that hung raised no alert

Date: 2027-01-05. Finding: controller 19, promises 7. Status: fixed.
Found by the review of 7da652d4.

## How it showed

A drive stopped completing writes under a running agent. Its guest hung for a minute, the drive was shown as sound, and new disks were placed on it.

## Cause

The agent's check only looked up a path and opened a file, which the kernel answers from memory.

## Fix

Once a second the agent looks for guests' requests that wait for a copy's device (`volume/io_wait.rs`). One that has waited for 10 s raises `copy_error`, also for an imported image on another volume.
One that has waited for a second has the drive probed with a durable write, and so has a copy that takes that long to be made. If that takes 10 s, the drive raises `drive_unavailable` and takes no new copies until the probe ends, even if its guests have left meanwhile.

A drive that nothing uses is not probed, so that an idle host makes no syncs. A standby there raises `standby_lag`, and a move to it raises `move_stuck`.

## Test

`hung_drives::a_drive_that_leaves_a_guest_waiting_raises_alerts_until_it_answers` and `a_drive_that_hangs_while_a_disk_is_made_on_it_raises_an_alert`, which were seen to fail on 19d6aebb, and a test of the rule in `volume/io_wait.rs`.

## Cost

A drive whose requests take over a second gets up to one more sync a second.
