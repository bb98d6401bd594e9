# The kept standbys of a parted VM stalled a rollout

Date: 2027-01-09. Found by: independent testing of rollouts. Status: fixed.

## How it showed

With `--keep-standbys`, two hosts stayed draining, each with one standby of a VM.

## Cause

Such standbys may not stay, the rollout moves none, and mending waited for 15 minutes.

## Fix

`standbys_host` alone says where a unit's standbys belong, and mending moves any that is elsewhere. It begins after 3 s, whatever `--replace-standby-after` says, if one of their hosts is being emptied.

## Test

The story `rollouts/kept_standbys_of_a_parted_vm_stall_a_rollout.py`.

## Cost

A standby on the wrong host is seeded anew, and while one of those hosts is being emptied that does not wait for `--replace-standby-after`.

## When no host can take them

Random orders during rollouts of a full fleet showed the same stall again. The only hosts with room were the two that were draining, and those take nothing until they have been patched.
Such standbys may now stay through the patch, since waiting gives them no common point, and are brought together afterwards, within `--replace-standby-after`.

The first try let them stay only while mending named its obstacle. Excusing a standby made that obstacle vanish for a few seconds, which took the excuse back, and the disks went through 26 epochs in a minute. So a standby that has been excused stays too.
The test is `standbys/parted_standbys_wait_for_each_others_hosts.py`.
