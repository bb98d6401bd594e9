# A VM with LUKS or qcow2 on its NBD export was fenced by its own migration

Date: 2027-01-06. Finding: review 475. Status: fixed. Found by a tester of the clients and connectors, in session 3.

## How it showed

`vm move` exited 0. The guest's first write on its new host failed, as did every later one, and the disk was attached to no host. No fault was needed.

## Cause

The destination's QEMU reads the format's metadata as it starts, which lies beyond the first 4 KiB. The source's next write therefore marked it as a second boot.

## Fix

The hook refuses an incoming migration of such a domain, and says why. The VM runs on where it is.

Migrating it safely needs an attachment whose reads do not count, which is a new stage in the registry and in the protocol. The reads cannot simply be ignored, because they are all that shows a second boot on NBD.

## Test

`a_guest_whose_hypervisor_would_read_past_the_header_boots_but_does_not_migrate` in the hook's tests. It failed without the fix. [Review 542](review-542-formatted-vm-cannot-move-while-shut-off.md) has since moved the refusal and its test.

## Cost

Such a VM can be moved only while it is shut off, so it blocks an evacuation until then. Before, it could be migrated if it wrote nothing meanwhile. Without the libvirt service nothing can refuse the migration.
