# A rollout's dry run says that a host cannot be patched, if a VM there has a disk that was plugged in with `--live`

Date: 2027-01-09. Found by: independent testing of the libvirt service. Status: fixed.

## How it showed

The dry run exited 1, and said that a guest was not libvirt's. The rollout itself migrated that VM and completed.

## Cause

The dry run knew a disk's VM only by its label, which such a disk lacks until its VM migrates.

## Fix

It also reads the disks that the service reports for each guest.

## Test

`lab/defects/hypervisors/dry_run_fails_a_rollout_for_a_disk_plugged_in_live.py`

## Cost

None.
