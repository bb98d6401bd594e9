# A failed load used saved memory up, with qcow2 or LUKS on an export

Date: 2027-01-09. Status: fixed. Found by a review of the exceptions to the promises.

## How it showed

After a restore had failed, the same memory was refused as outdated.

## Cause

QEMU reads such a disk before it loads the memory, so the disk is handed over first. The run of the failed restore was then the latest.

## Fix

The host knows that this guest never ran, because libvirt did not call the hook's `started`. It notes the disks' latest runs as the failed hypervisor is released, and lets the same memory stand for those.
If no controller answers then, or the host crashes, the operator can vouch for the memory.

Taking the successor's name without asking was rejected. A hypervisor that fails before it connects leaves that name to the next process.

## Test

`it_outlasts_a_failed_load_even_if_qemu_needs_the_disks_before_that` in `machines/saved_memory.rs`.

## Cost

The host asks a controller for the disks' runs after a failed restore, and keeps a note of them.
