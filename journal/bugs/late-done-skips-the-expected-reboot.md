# A late `done` skipped the expected reboot

Date: 2027-01-09. Found by: independent testing of rollouts. Status: fixed.

## How it showed

`rollout done` came after `--host-timeout`. The host was done, and got a disk before its reboot.

## Cause

A failure erased the baseline, and every check passed without one.

## Fix

No stage erases the baseline. `rollout done` for a failed host waits for a new report, which costs up to a second.

## Test

`bad_patches` in the controller's API tests.
