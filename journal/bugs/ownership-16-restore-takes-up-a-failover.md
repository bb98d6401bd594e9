# A restore took up a failover that had ended, and fenced a healthy VM

Date: 2027-01-05. Finding: ownership 16. Status: fixed. Found by the review of 7da652d4.

## How it showed

The registry was restored from a backup that was taken while a failover was being prepared. The VM had since been started on its old host again, and was fenced.

## Cause

The roll call had dropped the promotions. With none under way, all counted as prepared.

## Fix

A group that is being prepared, and has no promotion under way, has failed. It fences nobody.

## Test

`a_restore_does_not_take_up_a_failover_whose_promotions_have_ended` in `host_failover.rs`.

## Cost

If the host is still down after such a restore, the failover must be ordered again. Its result says so.

## Attempts to break it

The change was read again, and the stories were rerun. Nothing was found.
