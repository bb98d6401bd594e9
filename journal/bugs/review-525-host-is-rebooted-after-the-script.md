# `patch-racks` left its commands running when one had failed

Date: 2027-01-06. Finding: review 525. Status: fixed.

Found by a tester of the operator's tools, in session 3.

## How it showed

The command failed on one host of a rack, and the script exited 1. The operator returned the evacuation, as the script's last message said. The command for the other host was still running, and rebooted that host while it owned a disk
(`lab/defects/testers/example_reboots_a_host_after_it_has_stopped.py`).

## Cause

The script exited at the first of its jobs that had failed, without waiting for the later ones.

## Fix

It waits for all its jobs whenever it exits.

## Test

`patching_a_rack_outlasts_its_other_commands_when_one_fails` in `lab/acceptance/tests/acceptance/guide.rs`. It failed without the fix.

## Cost

A failure is reported only once the rack's other hosts have been patched.
