# A migration with a timeout leaves its guest paused

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

With `--migrate-option=--timeout=2`, `vm move` exited 0 and the guest stayed paused.

## Cause

The fix that [keeps an operator's pause](vm-move-undoes-an-operators-pause.md) took virsh's own pause for one.

## Fix

The service looks for an operator's pause only until that timeout.

## Test

The story of the same name.

## Cost

Nothing.
