# A prepared standby held up its own disk

Date: 2027-01-08. Finding: review 943. Status: fixed. 14f354d1 has it too.

## How it showed

Random orders were given to a cluster, and one `vm move` in 16 runs never ended. A preparation had copied the VM's standbys ahead to the very host that the VM was to go to. The move said that this host had another copy of the disk, which may last for days.

## Cause

[Precedence](../precedence.md) ranks moves, and a standby's replacement is none. The planner counted a prepared one as a copy that occupies its host.

## Fix

The planner drops a prepared replacement on the host that a `vm move` or a return must take its disk to. It does so only while that order can go on, which is also when it prepares no other, so the two cannot take turns.

## Test

`a_prepared_standby_gives_way_to_its_disk_and_is_prepared_elsewhere` in the controller's API tests. It failed without the fix, and so did the story.

## Cost

The standby is copied ahead a second time, after the disk has moved.
