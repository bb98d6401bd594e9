# A host was done without its data drive

Date: 2027-01-09. Found by: independent testing of reports. Status: fixed.

## How it showed

A patch broke the mount of each host's only drive. Each agent made a new `--data` under the bare mount point, every host was done, and all disks ended on root file systems.
A patch that closed the agents' port passed the canary too.

## Cause

The baseline had only the number of faulty drives. Nothing tried the port, or asked whether kept standbys follow.

## Fix

The baseline has the ids of the data directory and of the working drives, whether the leader could connect to the agents' port, and how many standbys had an error. See [the design](../patch-baselines-and-holds.md).
A patch that reinstalls a host with a blank `--data` now fails. With `--keep-standbys`, a host is done up to a second later. The new fields are stored only from the cluster's version 11 on.

## Test

`bad_patches` in the controller's API tests has each kind of bad patch, with a retry, a late `done` and a later rollout.

## Cost

The registry has new fields, and the leader connects to each host's port. A patch that leaves a blank `--data` fails, and with `--keep-standbys` a host is done up to a second later.
