# A source that had resumed and the migrated guest both wrote

Date: 2027-01-05. Finding: libvirt 1. Status: fixed.

## How it showed

A migration's source was cut off in the last step. libvirt resumed the old guest after 30 s, and that guest synced 50 more files. When the network healed, the new guest was kept, and wrote from the
cache that it had before. The next boot found version 35 after 62 had been synced.

## Cause

The verdict took a running destination and a silent source for an arrival, and its detach made the new guest the writer. `disk attach --force` and a failover did the same. Changing the verdict is
not enough. On NBD the owner does not know that the old guest runs, so it would have let the new guest take the disk once the network had healed.

## Fix

An owner cannot tell the old guest's writes after the switch from those before it. Only the source's hypervisor knows whether it has resumed. So `decide/machines/arrival.rs` lets the new guest become
the writer only while libvirt is still migrating and its service reports, or once the source is known to have ended its guest.

- The registry holds the owner's request for a takeover at any other time.
- The verdict waits for a silent source, unless its agent reports that no hypervisor has the disks open. If the source of a failed migration is found shut off, the VM boots anew there.
- Any other change that ends the source's attachment, such as a failover's, fences the new guest too. `--force` and `vm restart` for the destination are refused until its domain has gone.

## Test

`a_guest_whose_silent_source_has_resumed_never_writes` and `a_failover_does_not_keep_a_guest_whose_source_may_have_resumed` in `machines/arrivals.rs`, and
`a_guest_is_not_given_disks_that_its_source_may_have_written_since_the_switch` in `verdict.rs`. The test `the_only_machine_that_exists_is_kept` now leaves out the one new case, in which that machine's memory may be out of date.

## Cost

A VM whose source dies in the last step, before the new guest has written, is rebooted, where it used to carry on. After a plain `virsh migrate`, a first write can wait for the verdict. No format changes.

## What remains

On NBD, the old guest can resume and write, and the new one take the disk, before the registry has heard that the migration failed. That takes about a second, or as long as no controller leads. A source
whose domain is paused or has gone is believed not to have run since the switch.
