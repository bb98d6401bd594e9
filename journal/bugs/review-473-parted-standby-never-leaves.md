# The evacuation of a parted standby waited without saying why

Date: 2027-01-06. Finding: review 473. Status: fixed. Found by a tester of the operator's tools, in session 3.

## How it showed

A promotion had parted a VM's standbys. One of them was evacuated to a third host, where it never got a common point. Nothing was listed as blocked, and no alert fired.

## Cause

The old standby has a part of the VM's last common point, so it is kept until the new one has a point. That needs all the VM's standbys on one host. Only a VM whose disks were apart was explained.

## Fix

The evacuation lists the standby as blocked, and `move_stuck` fires. Both name `vm protect --to`, which brings the other standbys there and ends the wait. They are not moved unasked, because they are on hosts that the operator has not evacuated.

## Test

`a_new_standby_that_is_alone_on_its_host_is_blocked_until_the_others_join_it` in the controller's API tests. It failed without the fix.

## Cost

The operator has to run one command.
