# A VM's move waited for ever for a hypervisor whose tunnel had broken

Date: 2027-01-09. Found by: the last check of the promises. Status: fixed.

## How it showed

The source's libvirtd was killed just as the destination's QEMU started. The guest ran on at the source, and the move never ended. 805ffc35 does not do that.

## Cause

The destination's domain stayed in its incoming migration, and the verdict waited for that to end. The likely reason is that migrations are now tunnelled, so QEMU sees no connection close.

## Fix

Once a failed migration is 30 s old, its source runs and its disks can no longer be handed over, the destination is not waited for. Its domain is removed as a leftover, and the move is tried again.

## Test

`early_kill` in `lab/outside/machines.py`.

## Cost

Such a move is held up for 30 s, and for as long as libvirt takes to end that hypervisor. On 805ffc35 it completed in 8 s.
