# A snapshot between an adoption and the next boot made that boot lose all later writes

Date: 2027-01-05. Finding: libvirt 12. Status: fixed. Found by the review of 7da652d4.

## How it showed

After `virsh snapshot-create-as --disk-only` the guest wrote to an overlay, and its next boot used the Tidewater disk alone. `virsh blockcopy --pivot` did the same.

## Cause

libvirt updates the stored definition only if that names the same storage as the running domain. An adopted domain runs on NBD, and its stored definition says vhost-user.

## Fix

A note in the running domain's metadata lists its adopted disks. The service compares it with the domain whenever libvirt's status file has changed, and the hook does so as the domain stops.
A disk whose target is on other storage gets a durable mark, which is cleared if the guest returns to the disk. The hook refuses a domain that names a marked disk. The mark is also
reported and stored in the machine's entry, so that neither a migration nor a failover starts the VM elsewhere.

We did not keep the stored definition on NBD until the domain stops. No hook may edit a domain that boots, so a prompt restart would have stayed on NBD.

A host may lose power before its service has seen the snapshot. libvirt writes the stored definition's file again after each snapshot and block job, so the service durably records that file's modification time
at each look, and the hook removes the record as the domain stops. A record that is left over and no longer matches marks the domain's adopted disks.

## Test

`a_guest_that_stopped_on_an_overlay_does_not_boot_from_the_disk_below_it` in `crates/libvirt`, `a_definition_whose_disk_is_bypassed_is_not_used_for_a_restart` in the controller's API tests,
and `a_guest_that_was_put_on_other_storage_after_its_adoption_does_not_boot_without_that` with real libvirt. The scenario `adoption::an_external_snapshot_afterwards_is_used_by_the_next_boot` passes.

## Cost

Such a VM does not boot until an operator has merged the overlay or edited the definition. The service looks at one file for each running domain 20 times a second, and the hook also
runs when a domain stops. A power cut just after an edit of an adopted domain or its migration, or after an edit while the service is down, also keeps it from booting until an operator removes the mark. The report and the machine's entry each gain a field.

## Attempts to break it

The first fix lost the writes if the host lost power while the service was down. `a_snapshot_that_nothing_has_seen_before_a_power_cut_keeps_an_adopted_guest_from_booting` shows that, and the record of the modification time mends it.
It relies on libvirt's rewrite of the file having reached the drive, as a snapshot of any other domain does.

A failover after such a power cut still starts the VM without the overlay, because only the dead host knows of it. That is [`review 20`](review-20-failover-leaves-an-unseen-overlay.md). Domains that an earlier version adopted get their note [when the service first sees them](../suspicions-libvirt.md).
