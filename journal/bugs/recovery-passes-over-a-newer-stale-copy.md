# A recovery passed over a newer stale copy, and the deletion destroyed it

Date: 2027-01-09. Found by: independent testing of recovery. Status: fixed.

## How it showed

A disk was written and moved while its standby's host was down, and the new owner lost its drive. The alerts and `disk recover` offered the older standby, and `disk delete` then destroyed the only copy of flushed writes.

## Cause

`disk recover` took a standby before it looked at anything else. A roll call kept a retired copy only if it had reached the present epoch, which a former owner never has.

## Fix

Copies are [ranked](../remains.md) by their positions. A roll call keeps a retired copy that is ahead of every candidate for a forced start, and `disk_waiting` names it.
`disk show` gives the epoch of the standby's point while the owner is lost. A plain `disk recover` is now refused while the newest copy's host is down.

## Tests

The two tests of a newer stale copy in lab/acceptance's `advice.rs`, `a_deletion_keeps_the_newest_stale_copy_of_a_lost_owner_and_no_other`, and the story `recovery_passes_over_a_newer_stale_copy`.

## Cost

A newer retired copy keeps its space, and a plain `disk recover` is refused while the newest copy's host is down.
