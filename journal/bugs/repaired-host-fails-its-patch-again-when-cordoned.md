# `patch_failed` came back with any cordon

Date: 2027-01-09. Found by: independent testing of plain use. Status: fixed.

## How it showed

A failed host was repaired and uncordoned. A later evacuation raised `patch_failed` again.

## Cause

The alert took any cordon for that of the failure.

## Fix

The alert lasts as long as the patch's own [hold](../patch-baselines-and-holds.md).

## Test

`rollouts::a_return_leaves_the_hold_of_a_failed_patch_and_a_later_cordon_is_not_taken_for_it`.

## Cost

Nothing beyond the patch's hold, which the host's entry stores.
