# A failover discarded a guest that had just migrated

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

The source of a move failed after the handover, before it had resumed the guest. A failover fenced that guest and booted the VM elsewhere. `vm restart` on the destination left it paused.

## Cause

The failover and `vm restart` each had a rule of their own for such a guest. The first wanted it to be running, and the second forgot that it was to be resumed.

## Fix

Both ask `arrived_on`, and end the migration as its verdict would. `vm restart` on a third host is refused while that guest may be sound.

## Test

`a_guest_that_has_been_given_its_disks_outlives_the_failover_of_its_source` in `machines/restarts.rs`.

## Cost

`vm restart` on a third host is refused while the migrated guest may be sound.
