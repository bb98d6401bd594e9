# VMs were placed on a canary that soaked or had failed

Date: 2027-01-10. Status: fixed. Found by a model, testing rollouts and OpenStack.

## How it showed

New disks, evacuations and Nova preferred a soaking canary, because it was empty. A halted rollout finished its moves to a canary that had failed.

## Cause

Only the rollout's scheduler knew of soaks, several places had a test of their own for a closed host, and none was asked again once a move had begun.

## Fix

`Cluster::is_closed` includes soaking hosts and those in a patch, and placement and Nova's orders ask it. It reads the stored turn, so it costs no scan. A move that no operator has directed there is withdrawn if its destination fails its patch or begins to soak.

## Test

`rollouts::at_no_stage_of_its_patch_is_a_host_chosen_or_called_safe` in the API tests, and `only_an_operators_own_move_goes_on_to_a_host_whose_patch_has_failed` in `tidewater-policy`.

## Cost

If every other host is closed or full, automatic placement waits or is refused until the soak ends.
