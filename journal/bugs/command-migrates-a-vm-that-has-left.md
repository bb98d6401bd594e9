# A rollout halted for ever at a VM that was not on its disks' host

Date: 2027-01-10. Status: fixed. Found by a model, testing rollouts.

## How it showed

`--migrate` ran for a VM whose migration had outlived its worker, or whose disks `rebalance` had moved without it. The command failed at each try.

## Cause

The disk's owner was taken for the VM's host.

## Fix

The moves are completed without the command if every disk is held by an attachment on another host than its source. `evacuate --exec` does the same.

## Test

The two stories.

## Cost

A request for each disk before the command runs.
