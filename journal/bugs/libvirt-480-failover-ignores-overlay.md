# A failover starts a VM on NBD without the overlay of its external snapshot, however old that is, and removes the old domain

Date: 2027-01-06. Finding: review 480. Status: fixed. Found by a tester of the clients and connectors, in session 3.

## How it showed

The guest had synced version 56 of its files, 20 s after a snapshot. `failover --wait` exited 0, and the new boot found version 7.

## Cause

The snapshot changes the stored definition too, which then has none of Tidewater's disks. The service sends no such definition, so the registry kept the one from before.
The machine was not forgotten either, because QEMU still had the export open as a backing file.

## Fix

The registry's definition is not used while the domain's reported one has none of the disks. The failover then leaves the old domain alone, and exits 1.

## Test

`machines::failovers::a_machine_that_runs_on_an_overlay_is_not_restarted_from_the_disk_below_it`.

## Cost

Such a VM is not restarted by a failover until its overlay has been committed.
