# A host that had failed before the upgrade was never done

Date: 2027-01-09. Found by: independent testing of the fixes. Status: fixed.

## How it showed

`patch_failed` advised `rollout done`, which was always refused. No release had this.

## Cause

The previous release erases the baseline of a failed host, and a host without one [was never done](late-done-skips-the-expected-reboot.md).

## Fix

Such a host is done if all of its drives, seats and standbys work. With `--expect-reboot` it is still refused, because its earlier boot is not known.

## Test

The story `upgrades/host_that_failed_before_the_upgrade_is_never_done.py`.

## Cost

Such a host is judged without a baseline, and with `--expect-reboot` it is refused.
