# An adoption overwrote a disk that it had switched over

Date: 2027-01-05. Finding: libvirt 11. Status: fixed. Found by the review of 7da652d4.

## How it showed

A control plane started the VM from its old XML while a second disk was being copied. After a restart, the service copied the stale original over the first disk, which had the only current data.
Without the restart, the adoption completed with the guest on the stale original.

## Cause

The service chose each step from the domain's XML alone, in which such a disk looks as if it had never been copied.

## Fix

After QEMU has switched, and before the guest resumes, the service durably creates a file for that disk's id in its state directory. It never copies to a disk that has such a file, or that the
registry knows as switched. It looks at every disk again before it completes.

The registry could not hold this record alone. Written after the switch, it would keep the guest paused while the controllers are down. Written before, it would forbid
another try after every power cut that came before the switch.

## Test

`a_disk_that_this_host_has_switched_over_is_never_copied_to` and `a_disk_that_the_registry_knows_as_switched_over_is_never_copied_to` in `crates/libvirt`. The scenarios
`adoption::a_switched_disk_is_never_overwritten` and `adoption::it_is_not_completed_while_a_disk_is_on_its_original` pass.

## Cost

The pause gains four syncs. One small file for each adopted disk stays in `/var/lib/tidewater-libvirt/switched`. After a power cut between that file and the new definition, the
new disk must be deleted before the adoption can be repeated. The task gains two fields.

## Attempts to break it

The code was read for a restart of the service between the pivot and the mark. The guest stays paused until the mark is durable, so no write can be only on an unmarked disk.
