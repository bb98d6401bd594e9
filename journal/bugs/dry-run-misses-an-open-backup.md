# A dry run passed a rollout that an open backup blocked

Date: 2027-01-10. Status: fixed. Found by a model, testing rollouts.

## How it showed

It promised seconds, and the rollout then waited for ever.

## Cause

A waiting host was asked only about its guests.

## Fix

It is also asked about the backups that it serves.

## Test

`rollouts/dry_run_passes_a_rollout_that_an_open_backup_blocks.py`.

## Cost

A dry run exits 1, and a rollout gives no estimate, while a backup is open on a waiting host.
