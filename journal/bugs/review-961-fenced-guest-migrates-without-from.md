# A fenced guest that was migrated without `--from` fenced the real one

Date: 2027-01-09. Finding: review 961. Status: fixed.

## How it showed

A script evacuated a host on which a fenced VM lived on, and named no source. The handover fenced the rightful guest. On NBD the old guest then wrote from its cache, and on vhost-user it did if its mark matched by chance.

## Cause

Without `--from`, the holder was taken for the source. A refusal [had been rejected](review-960-fenced-memory-passes-for-the-holders.md) only because some sound scripts would meet it.

## Fix

Each agent reports the disks whose [guests](../guests-that-may-still-be-there.md) have lost their attachments and have not left. It goes by name, so a guest of a deleted disk counts for its namesake.
A successor needs `--from` while any host reports one, has not reported since its own fence, or has never been heard by this leader although the disk has had a fence.

## Cost and remainder

A script that names no source fails before it migrates, while a fenced hypervisor or an earlier migration's source lives, or while such a host is silent. That refusal takes 5 s, in which an exit may still be reported.

Three guests stay unseen: a client on TCP whose host has been detached, an idle one that an agent of version 10 has detached, and one of a deleted namesake on a host that the leader has never heard.

## Tests

`a_migration_must_name_its_source_while_a_fenced_guest_may_be_alive` is in `lab/acceptance`. `hypervisors/source_is_not_named.py` now also demands that the holder keeps its disk, and checks the mark with a false `--from`.
Tests that migrate the holder beside a fenced process now name it.
