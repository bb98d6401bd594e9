# A move failed "without contact" although its two hosts were in touch

Date: 2027-01-05. Finding: promises 10. Status: fixed.
Found by the review of 7da652d4.

## How it showed

One move failed at its `--give-up` time while it was copying at full rate, because its source reached no controller. Another failed because its destination was full.

## Cause

The leader used one figure for a move's silence. It included the source's silence towards the leader, and streams that ended for lack of space.

## Fix

The time counts only while neither end is known to hear the other (`assess::out_of_touch_seconds`). A destination whose count of received bytes changes has heard a source that does not report.
A stream that ends for lack of space has been answered. The planner and `move_stuck` keep the old figure, because such a move should still give up its place and raise an alert. The move and the alert
now say that they wait for room.

## Test

`a_move_whose_hosts_hear_each_other_outlasts_its_give_up_time` in the controller's API tests. It was seen to fail with the fix switched off.

## Cost

A move to a host that stays full waits, with an alert, until it is aborted.
