# A backup of a disk whose guest writes to an overlay succeeds without those writes

Date: 2027-01-09. Status: fixed. Found by independent testing of the clients.

## How it showed

An adopted guest was put on an overlay, and `vm show` said so. Its backups exited 0, and said that nothing had changed.

## Cause

Only migrations, failovers and boots asked whether a disk was bypassed.

## Fix

A backup of such a disk is refused, with the command that ends the overlay.

## Test

`a_definition_whose_disk_is_bypassed_is_not_used_for_a_restart_or_a_backup` in the tests of the API.

## Cost

A backup of a bypassed disk is refused until its overlay has ended.
