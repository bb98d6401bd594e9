# Saved memory was restored over a disk that its VM had written on another host

Date: 2027-01-06. Finding: review 645. Status: fixed. Found by a tester of the clients and connectors, in session 4.

## How it showed

A VM on vhost-user saved its memory on ash, and moved to birch while it was shut off. It booted and wrote there, and migrated back without writing on the way. The old memory was then restored, by `virsh restore`,
or by a plain `virsh start` if `virsh migrate --offline` had left a managed save behind. Its guest wrote version 8 of its files over version 55.

## Cause

The registry's notes describe the latest guest, and not the one that was saved. That leaves the attachment which the memory names. The offline migration had made it a source in the disk's lineage, and since
[review 263](review-263-restore-bars-a-vm-that-arrived-paused.md) every start on the machine's own host kept the sources.

## Fix

Only a start that may be a restore keeps them. A boot bars them, as a plain attach does. So does the verdict on a migration whose destination has booted the VM. The old guest then gets errors, and writes nothing.
That its restore is not refused is [review 650](review-650-outdated-memory-is-not-refused.md).

## Test

`a_boot_bars_the_memory_that_was_saved_before_an_offline_migration` in the controller's API tests, which was seen to fail without the fix.

## Cost

None.
