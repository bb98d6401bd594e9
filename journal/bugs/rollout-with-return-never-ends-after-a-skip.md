# A rollout with `--return` never ended after a skip

Date: 2027-01-09. Found by: independent testing of rollouts. Status: fixed.

## How it showed

A dead host was skipped. The rollout ran on, and gave no reason.

## Cause

Only a failed host freed its disks from going home, and the reason was dropped for a host that was down.

## Fix

A skipped host that is closed or down counts as a failed one, for the scheduler and for strays. The reason is kept for every host whose turn has ended.

## Test

`rollouts::a_return_gives_up_a_skipped_host_and_promises_no_time_while_it_waits_for_another`.

## Cost

Nothing.
