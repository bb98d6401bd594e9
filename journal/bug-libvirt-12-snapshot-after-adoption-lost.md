# A snapshot between an adoption and the next boot made that boot lose all later writes

Date: 2027-01-05. Finding: libvirt 12. Status: fixed.

## How it showed

After `virsh snapshot-create-as --disk-only` the guest wrote to an overlay, and its next boot used the Tidewater disk alone. `virsh blockcopy --pivot` did the same.

## Cause

libvirt updates the stored definition only if that names the same storage as the running domain. An adopted domain runs on NBD, and its stored definition says vhost-user.

## Fix

A note in the running domain's metadata lists its adopted disks. The service compares it with the domain whenever libvirt's status file has changed, and the hook does so as the domain stops.
A disk whose target is on other storage gets a durable mark, which is cleared if the guest returns to the disk. The hook refuses a domain that names a marked disk. The mark is also
reported and stored in the machine's entry, so that neither a migration nor a failover starts the VM elsewhere.

We did not keep the stored definition on NBD until the domain stops. No hook may edit a domain that boots, so a prompt restart would have stayed on NBD.

One gap remains. A host that loses power before its service has seen the snapshot has no mark. That takes the service about a tenth of a second, or as long as it is down.

## Test

`a_guest_that_stopped_on_an_overlay_does_not_boot_from_the_disk_below_it` in `crates/libvirt`, `a_definition_whose_disk_is_bypassed_is_not_used_for_a_restart` in the controller's API tests,
and `a_guest_that_was_put_on_other_storage_after_its_adoption_does_not_boot_without_that` with real libvirt. The scenario `adoption::an_external_snapshot_afterwards_is_used_by_the_next_boot` passes.

## Cost

Such a VM does not boot until an operator has merged the overlay or edited the definition. The service looks at one file for each running domain 20 times a second, and the hook also
runs when a domain stops. The report and the machine's entry each gain a field.
