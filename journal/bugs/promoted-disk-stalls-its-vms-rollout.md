# A promoted disk stalled its VM's rollout

Date: 2027-01-09. Found by: a random load of rollouts and other orders. Status: fixed.

## How it showed

Two hosts each had one owner and one standby of a VM. The rollout said that no host could take it, although two were empty. Or it moved the standbys first, which then waited for the owners.

## Cause

The scheduler knows one host for a VM's owners and one for its standbys, and moves neither while those are the same.

## Fix

It is told only of such a VM's owners. Once it has moved them to one host, it sees the standbys.

## Test

The story `rollouts/promoted_disk_stalls_its_vms_rollout.py`.

## Cost

Such a VM's standbys are scheduled only after its owners have moved.
