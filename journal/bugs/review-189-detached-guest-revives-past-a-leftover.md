# A detached guest came back if its successor had booted on a leftover attachment

Date: 2027-01-06. Finding: review 189. Status: fixed. Found by a tester of the clients and connectors, in session 2.

## How it showed

A paused VM's host was detached, and the VM was booted anew where an abandoned migration had left an attachment. The old VM was then migrated, and overwrote its successor's data.

## Cause

The detached attachment looked like the source of that migration, and a plain `disk attach` that reused the other one changed nothing.

## Fix

A plain `disk attach` is for a guest that boots, so it now counts as a replacement in [the lineage](review-181-guest-fenced-on-a-later-attachment-revives.md), as `--force` does.

## Test

`a_detached_guest_cannot_follow_one_that_has_booted_on_a_leftover_attachment` in `ownership/tests/attachments.rs`.

## Cost

A VM gets errors if it arrives paused, its disk is attached there again without `--migrating`, and it leaves before it has run. So it does after [a second such attach](review-263-restore-bars-a-vm-that-arrived-paused.md).
