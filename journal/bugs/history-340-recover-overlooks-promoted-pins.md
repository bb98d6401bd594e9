# `vm recover` overlooked a common point that promoted copies had kept

Date: 2027-01-06. Finding: review 340. Status: fixed.
Found by a tester of the fix of [review 112](history-112-promoted-disk-moves-again.md), in session 2, with random moves of a protected VM's disks and a recovery after each.

## How it showed

A VM's disks were handed to their standbys from two hosts. `vm recover` then refused, although both new owners had their pins. It also refused after a disk had been promoted on one host twice, and had left a stale copy there each time.

## Cause

The controller looked for pins only on the hosts of the present standbys. Among a host's stale copies of a disk it took the first with any pin, which was the oldest. The fix of review 112 had made it possible to have several.

## Fix

If the standbys have no common point, the controller considers every host with a copy that may have pins, and takes the one whose point is the newest (`promoted_point`). On that host it takes each disk's copy with the newest pin.
The host still opens all the copies at one cut or refuses, so a wrong choice cannot give a wrong image.

## Test

`the_last_common_point_is_found_on_a_host_that_has_no_standby_left` and `the_last_common_point_is_not_hidden_by_an_older_stale_copy`, in the acceptance module `common_points`. Both fail without the fix.

## Cost

If the standbys have lost their point and stale copies still have a much older one, `vm recover` now gives that instead of refusing. Its answer says when the point was taken.
