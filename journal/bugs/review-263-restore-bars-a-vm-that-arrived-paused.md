# A VM that had arrived paused got errors after libvirt saved and restored it

Date: 2027-01-06. Finding: review 263. Status: fixed. Found by a tester of the fixes for guests, in session 2.

## How it showed

A paused VM was migrated. Its memory was saved and restored on the new host, as at a reboot of that host. When it was resumed, every request failed. The fix of review 189 had caused this.

## Cause

The VM's memory still named its old attachment. [A plain attach](review-189-detached-guest-revives-past-a-leftover.md) counts that one as replaced, and the next attach bars it. libvirt calls its hook twice for a restore.

## Fix

A domain that starts on the host where its machine already is replaces no guest, so the hook leaves the lineage's sources alone. Saved memory is still checked against the registry's notes.

Two plain `disk attach` commands by hand still barred such a VM, which was [review 266](review-266-repeated-attach-bars-a-paused-vm.md).

## Test

`a_vm_that_arrived_paused_goes_on_after_it_is_saved_and_restored` in `lab/hypervisors/tests/defects/migrations.rs`, which is part of the suite. It failed without the fix.

## Cost

The suite has one more scenario under libvirt.
