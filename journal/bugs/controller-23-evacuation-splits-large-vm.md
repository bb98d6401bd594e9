# An evacuation split a VM of more than 24 disks

Date: 2027-01-05. Finding: controller 23. Status: fixed.
Found by the review of 7da652d4.

## How it showed

`evacuate --all-at-once --wait` exited 0 with the VM on two hosts.

## Cause

The planner divided a VM into parts that fit a transaction, and each part chose its host and handed over by itself.

## Fix

The VM is planned as a whole, and only its steps are divided. If one part of them conflicts and the moves then go to several hosts, none is released, and the next round redirects them to one.

## Test

`a_vm_too_large_for_one_transaction_goes_to_one_host_and_hands_over_together` in `controller/tests/planner/standbys.rs`. It failed without the fix.

## Cost

All the moves of such a VM are admitted at once, and wait for the slowest.
