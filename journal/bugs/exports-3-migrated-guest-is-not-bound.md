# A migrated guest that had made no request escaped fences and forced starts

Date: 2027-01-05. Finding: exports 3. Status: fixed. Found by the review of 7da652d4.

## How it showed

A disk was idle since its VM had migrated. After a forced start from an older standby, the guest read old data without an error. After a fence and a new attachment to its host, it took that attachment.

## Cause

A guest was bound to a write session and an attachment at its first request, so until then it looked like one that had just booted.

## Fix

A guest whose rings have been used before is bound as soon as they start. If that is much later, as for a VM that migrates while it is paused, [its rings' marks](exports-2-fenced-guest-revives-by-migrating.md)
show whether it has been fenced or the disk has been started by force.

## Test

`a_guest_that_has_migrated_is_bound_before_its_first_request` and `a_loss_of_flushed_writes_follows_a_guest_that_had_stopped` in `vhost`.

## Cost

A migrated guest that is idle now gets errors after a power cut of the disk's owner, as any other guest does.

## Attempts to break it

The paths on which a ring starts were read again, for a boot, a migration, a restore of memory and a restart of the agent. Nothing was found.
