# A VM's move waited for ever for a hypervisor whose tunnel had broken

Date: 2027-01-09. Found by: the last check of the promises. Status: fixed.

## How it showed

The source's libvirtd was killed just as the destination's QEMU started. The guest ran on at the source, and the move never ended. 805ffc35 does not do that.

## Cause

The destination's domain stayed in its incoming migration, and the verdict waited for that to end. The likely reason is that migrations are now tunnelled, so QEMU sees no connection close.

## Fix

A destination that is still receiving 15 s after the source's migration has ended says so. If that migration has failed, the source has its guest and the disks can no longer be handed over, the destination is not waited for. Its domain is removed as a leftover, and the move is tried again.
The first version counted 30 s from the migration's start. A second reader saw that it would then also have removed a sound destination's own definition of the VM.
By reading, the wait remains if the source's guest has ended too, or if the migration was made by hand. `virsh destroy` on the destination ends it.

## Test

`early_kill` in `lab/outside/machines.py`.

## Cost

Such a move is held up for 15 s, and for as long as libvirt takes to end that hypervisor. On 805ffc35 it completed in 8 s.
