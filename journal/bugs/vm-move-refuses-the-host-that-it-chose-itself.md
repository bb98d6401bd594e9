# `vm move` refused the host that it had chosen

Date: 2027-01-09. Found by: independent testing of the promises. Status: fixed.

## How it showed

An evacuation advised `vm move web`, which exited 1 with "Choose another host".

## Cause

The guest's host was taken as if the operator had named it.

## Fix

That host is only tried first.

## Test

The story `moves/vm_move_refuses_the_host_that_it_chose_itself.py`.

## Cost

Nothing.
