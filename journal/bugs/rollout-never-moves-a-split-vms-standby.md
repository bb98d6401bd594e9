# A rollout never moved the standby of a VM that was split

Date: 2027-01-09. Found by: random patching runs with other orders and faults. Status: fixed.

## How it showed

A host drained for ever, and said only that it kept a standby. That standby's VM had its disks on two hosts, one of which had the other disk's standby.

## Cause

The scheduler was shown no standbys of such a VM until its owners were together. Nothing brought them together if their hosts had been patched already, or were not in the rollout.

## Fix

It is also shown them if a standby has to leave and no owner has. They then go to a host that owns none of the VM's disks, or the rollout says that there is none.

## Test

`lab/defects/rollouts/rollout_never_moves_a_split_vms_standby.py`, also with `closed`.

## Cost

All the standbys of such a VM are copied, and not only the one that must leave.

## The other runs

Of 134 random patching runs on 0f31c232, none lost a flushed write, and 11 did not end or settle. This was one, and another looks like the stall of parted standbys that has been fixed since.
Four left a VM on two hosts by the load's own orders, with a true alert. Four named a reason, which in three was a lack of room. One, with seed 9077 in a nearly full fleet, kept a split VM's standby and gave no reason. Three small cases did not repeat that.
