# Mending never ended for a protected VM on two hosts, or with more than 24 disks

Date: 2027-01-05. Finding: controller 13 and promises 4. Status: fixed.
Found by the review of 7da652d4.

## How it showed

The standbys' host died. Their replacements were seeded, often on two hosts, and never took over.

## Cause

Mending grouped disks by their owner and in parts of 24, and each group chose its own host. A replacement also needed a common point, which a VM on two hosts never gets.

## Fix

A unit is placed as a whole, wherever its owners are, and a larger VM is divided only into transactions. Replacements that lie on several hosts are placed again.
They take over without a common point if the old host is down, the VM is apart, and no move is about to bring it together.
[Review 220](review-220-restart-costs-common-point.md) and [review 221](review-221-mending-waits-for-sound-standby.md) have since narrowed both rules.
If the old host is up, its common point is kept, and `move_stuck` advises `vm move`.

## Test

`the_standbys_of_a_vm_on_two_hosts_are_mended_on_one` and `the_standbys_of_a_large_vm_are_mended_on_one_host` in `controller/tests/api/whole_vms.rs`. Both failed without the fix.

## Cost

The last common point of a VM that is apart is given up with the standbys on the dead host, after `--replace-standby-after`. Each disk is protected again in exchange.
