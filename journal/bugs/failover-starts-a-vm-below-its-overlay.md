# A failover started a VM from below its overlay

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

A VM on NBD got an external snapshot that no controller heard of, and its host failed. The failover exited 0, and booted it without its latest synced files.
That happened to an adopted VM after a save and a restore, to any VM that was defined on NBD, and to every VM whose snapshot came in the last seconds (review 100).

## Cause

The guard applied only to adopted VMs, and only once the controllers had missed the service. A restore also ended the adoption. But libvirt asks nobody before a snapshot, so no report can show that none was made after it.

## Fix

A failover starts no VM that was last known to run with a disk on NBD. It raises `vm_stuck`, and `vm restart` is the operator's word for the disks. An operator can give that word in advance, with a note in the domain.
The tracking of whether the service was watching is gone. libvirt cannot put a disk on vhost-user on an overlay, so those VMs restart as before.

## Test

`only_an_operator_starts_a_vm_that_may_have_been_put_on_an_overlay` in `machines/restarts.rs`. The other tests' domains are on NBD, and now have the note.

## Cost

Availability. A VM on NBD without the note, such as one that has not booted since its adoption, stays down after a failover until an operator acts.
