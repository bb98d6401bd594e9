# A forgotten standby that is the last copy is deleted with its disk

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A restore had retired a standby, and the owner was then lost. No alert named that copy, and `disk delete` destroyed it.

## Cause

Only copies from the owner's last epoch counted.

## Fix

[The ranking](../remains.md) has it, so `copy_missing` names it and a deletion keeps it.

## Tests

`a_deletion_keeps_the_newest_stale_copy_of_a_lost_owner_and_no_other` checks that rule. The story is `forgotten_standby_is_the_last_copy_and_is_not_kept`.

## Cost

Such a copy takes space after its disk's deletion, until an operator discards it.
