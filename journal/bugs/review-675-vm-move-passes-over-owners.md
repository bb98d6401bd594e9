# `vm move` found no host for a VM whose disks were spread over the cluster

Date: 2027-01-06. Finding: review 675. Status: fixed. Suspected in session 3, and reproduced by its fixer in session 4.

## How it showed

A VM that was attached nowhere had one disk on each of four hosts. `vm move` said that no host could take it, and counted none as down, cordoned or full. With `--to` it succeeded.

## Cause

The planner chooses a host to which all the given disks move, and so passes over each of their owners.

## Fix

If the planner finds no host, each owner that is up and not cordoned is checked as if `--to` had named it.

## Test

`whole_vms::a_vm_with_a_disk_on_every_host_is_brought_together_on_one` in the controller's API tests, which failed without the fix.

## Cost

None.
