# A return refilled a host whose patch had failed

Date: 2027-01-09. Found by: independent testing of rollouts. Status: fixed.

## How it showed

`evacuation return` uncordoned a failed host, moved its disk back, and ended `patch_failed`.

## Cause

The cordon was one bit, and a host that was cordoned already got no mark of its failure.

## Fix

A return lifts only the operator's [hold](../patch-baselines-and-holds.md). A registry of version 10 cannot store both.

## Test

`rollouts::a_return_leaves_the_hold_of_a_failed_patch_and_a_later_cordon_is_not_taken_for_it`.

## Cost

The host's entry stores both holds, which needs version 11. A failed host stays closed after a return.
