# A VM's move waits for ever for a hypervisor whose tunnel has broken

Date: 2027-01-09. Found by: the last check of the promises. Status: fixed. It was a regression against 805ffc35.

## How it showed

The source's libvirtd was killed just as the destination's QEMU started. The guest ran on at the source, and the move never ended. That happened in 3 of 3 aimed runs, and in none of 3 on 805ffc35.

## Cause

The destination's domain stays in its incoming migration, and the verdict waits for that to end. The likely reason is that migrations are now tunnelled, so QEMU sees no connection close.
The tunnel stays, because without it a guest's memory travels in the clear.

## What was tried

| attempt | result |
| --- | --- |
| Do without the destination's word once a failed migration is 30 s old, its source runs and its disks cannot be handed over. | The move completed after 65 s in one run, and was removing the domain after 52 s in another. A second reader saw that it would also remove a sound destination's own definition of the VM, after any long migration that fails. |
| Have the destination say that it is still receiving after 15 s, and do without it only then. | The move had not ended after 98 s in one run, nor after 55 s in another. |

Both were taken out again. libvirt holds the domain's lock, so each `virsh dumpxml` of it takes 30 s and fails, and the service asks for that before every task and survey.

## Fix

The orders tell the destination that the migration has been in vain, once its source has ended its part and the disks can never be handed over. A task of its own, which reads no XML, then destroys the domain if libvirt still has it as incoming (`libvirt/arrivals.rs`).
It goes by the domain's UUID and id, and has a controller confirm the orders in between. It undefines nothing, so a destination's own definition stays. The verdict then comes as for any failed migration.

## Test

`a_hypervisor_whose_tunnel_has_broken_is_ended_and_the_move_goes_on` in `machines/arrivals.rs`, and the story `move_waits_for_a_hypervisor_whose_tunnel_has_broken.py` with a real libvirt.

## Cost

A destination lists its domains twice a second while a migration to it is under way.
