# A queued `vm move` whose destination died ignored `--give-up`

Date: 2027-01-05. Finding: suspicions 22. Status: fixed.
Found by the review of 7da652d4.

## How it showed

The command waited for ever, and said that the host which the disk had left was down.

## Cause

Only a move that had been admitted counted silence.

## Fix

The move of a VM fails once its destination has been down for `--give-up`, if none of its disks' moves has been admitted and its machine is not migrating or there already. The message now speaks of the host that the disk must go to.

## Test

`a_queued_move_of_a_vm_gives_up_on_a_dead_host` in `controller/tests/api/whole_vms.rs`. It failed without the fix.

## Cost

None.
