# A disk that joined a VM broke its rules

Date: 2027-01-09. Found by: independent testing of the promises. Status: fixed.

## How it showed

`disk set --vm` put a VM beside one that it was `--apart` from.

## Cause

The request asked no rule.

## Fix

It is refused if the disk's owner or standby is where that VM may not be.

## Test

`placement::a_disk_joins_no_vm_whose_rules_its_owner_or_standby_would_break`.

## Cost

`disk set --vm` is refused until the disk's owner and standby are where the VM may be.
