# A returning host resumed memory from before a failover

Date: 2027-01-05. Finding: libvirt 7. Status: fixed. Found by the review of 7da652d4.

## How it showed

After a failover the domain was undefined and defined again on its new host. The old host returned while the VM was shut off, and resumed its saved memory over a disk that had changed since.

## Cause

The machine's entry was deleted with its domain, and the list of leftovers with it.

## Fix

An entry whose domain has gone is marked as absent. The VM then has no machine, but its leftovers stay barred and are removed, and the next machine of that name inherits them. The hook also checks saved memory itself,
as [the next finding](libvirt-8-saved-memory-over-an-older-disk.md) describes.

## Test

`machines::restarts::an_old_domain_stays_barred_when_the_new_one_is_defined_anew` in `lab/acceptance`.

## Cost

The machine's entry gains `is_absent`.

## Attempts to break it

Its scenarios passed again with the other fixes to libvirt in place. The bar ends when an operator attaches the disks to the old host again, and the hook then resumed the old memory. [Finding 8](libvirt-8-saved-memory-over-an-older-disk.md) has the mend.
