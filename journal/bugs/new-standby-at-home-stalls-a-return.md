# A new standby on a VM's home stalled its return

Date: 2027-01-09. Found by: a random load of rollouts and other orders. Status: fixed.

## How it showed

One of a VM's two disks got a standby on the host that the VM was to return to. The rollout never ended, and blamed that host.

## Cause

For the scheduler, a move to the standby's host is a handover, which needs a standby of every disk. The standby itself had no reason to leave.

## Fix

The scheduler leaves such a VM where it is, and the rollout's last step, which returns each stray disk, brings it home.

## Test

The story `standbys/new_standby_at_home_stalls_a_return.py`.

## Cost

Such a VM goes home only in the rollout's last step.
