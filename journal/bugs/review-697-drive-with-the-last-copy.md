# `host retire-drive` gave up a disk's last copy without `--force`

Date: 2027-01-06. Finding: review 697. Status: fixed. Found by a tester of the operator's tools, in session 4.

## How it showed

A disk had moved away, and its new host had died. `disk discard-copy` refused to give up the stale copy, but retiring its drive exited 0. `disk recover` then had nothing to read, although the file was still on the drive.

## Cause

The command counted no stale copy as needed.

## Fix

It now follows the rule of `disk discard-copy`: a stale copy on a working drive may be given up only while its disk is served.

## Test

`a_drive_with_a_stale_copy_is_retired_only_while_the_owner_serves` in the controller's API tests, which was seen to fail without the fix.

## Cost

Retiring such a drive takes `--force` while that owner is away.
