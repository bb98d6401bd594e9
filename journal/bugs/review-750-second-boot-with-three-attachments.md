# A third attachment let a second boot write beside the migrated VM

Date: 2027-01-06. Finding: review 750. Status: fixed. Found by a tester of the fix of review 600, in session 4.

## How it showed

A VM on NBD had migrated and was idle, and the disk was still attached for an abandoned migration too. The old host's agent was down when the source ended. A second boot wrote there 45 s later, and the migrated VM then wrote from its old cache.

## Cause

The leader applied [the rule about 15 s](ownership-18-second-boot-beside-an-idle-guest.md) only to a disk with one newcomer, because with more the VM may be on one in between.

## Fix

The leader passes over each attachment whose host has had no guest for 15 s, or whose guest is a second boot. The oldest of the others counts as having read, if it has a guest (`arrival` in `decide/second_boots.rs`).
The 15 s begin anew when a host gets a new attachment, whose guest has yet to come.

## Test

`an_abandoned_migration_does_not_hide_that_a_newcomers_source_has_gone` in the controller's API tests. The three stories failed without the fix.

## Cost

[Review 544](review-540-idle-source-is-taken-to-have-left.md#what-stays-open-review-544) now also applies to a disk with more than two attachments. There an idle source loses its memory, where a second boot would have corrupted its file system.

## What stays open (review 751)

Within those 15 s, a boot is noticed only if it follows another hypervisor's goodbye. The first hypervisor on an abandoned destination follows none. So it can take the disk, and the migrated VM can then take it back.

No fix has been built. An agent could announce the first client of each attachment as a boot. It would have to store which attachments have had one, or it would take a source that reconnects after a restart for a boot, and fence a sound migration.
