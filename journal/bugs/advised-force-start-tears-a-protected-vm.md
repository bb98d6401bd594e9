# The advised forced start tore a protected VM

Date: 2027-01-09. Found by: independent testing of recovery. Status: fixed.

## How it showed

A protected VM's host lost its drive. The command of `disk_waiting` started each disk from its own point, so the VM had a state that it never had, and its common point was gone.

## Cause

Five places worded advice for a lost owner, and only that of `failover` asked whether the disk needs a common point. The forced start did not ask either.

## Fix

All advice comes from `disks/advice.rs`, which gives `vm recover` first. `why_start_tears` decides both that advice and the refusal of the forced start, which `--own-point` overrules.
A script that force-starts such standbys now fails before anything has changed. [The design](../remains.md) has the alternatives.

## Tests

`disk_waiting_and_copy_missing_lead_to_the_common_point_of_a_protected_vm`, and the story `advised_force_start_tears_a_protected_vm`.

## Cost

A forced start that would tear a protected VM is refused without `--own-point`, which is a new field of the request.
