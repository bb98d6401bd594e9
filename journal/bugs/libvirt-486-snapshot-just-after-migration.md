# A VM on NBD boots without its latest writes, if it got an external snapshot just after `virsh migrate`

Date: 2027-01-06. Finding: review 486. Status: fixed. Found by a tester of the clients and connectors, in session 3.

## How it showed

The guest had synced version 39 of its files, and its next boot found version 7. The later ones were in the overlay.

## Cause

libvirt puts the stored definition on an overlay only if it names the same storage as the running domain. The service gives it the new host's export only after the migration's verdict.
The watch for bypassed disks covered only adopted ones.

## Fix

Whenever the hook gives a domain new exports, it lists that domain's NBD disks in a file on the host. The watch covers those disks too, until the stored definition names the same exports or the guest stops.
So a snapshot in between marks the disk as bypassed, `vm show` says so, and the boot is refused.

A note in the domain's XML, which an adopted disk has, was the first idea. But the hook's XML can become the stored definition, and the note would then outlive its guest.

## Test

`machines::arrivals::a_guest_that_was_put_on_an_overlay_as_it_arrived_does_not_boot_without_that` in the acceptance tests, which failed without the fix.
`adoption::tests::a_renamed_export_is_watched_until_the_stored_definition_has_it` covers the end of the watch.

## Cost

A migration of a domain on NBD writes two small files at its destination. If that host loses power before its service has looked at the new definition, the next boot there is refused until an operator removes a note,
as it is for an adopted VM. A failover knows only of a snapshot that the service has reported, which is review 100.
