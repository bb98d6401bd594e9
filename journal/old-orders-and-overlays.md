# What may end or start a VM under libvirt

Date: 2027-01-09. Status: in force.

## The problem

A restored registry [destroyed a running VM](bugs/restored-registry-destroys-a-running-vm.md) and [restarted a saved one](bugs/restored-registry-repeats-a-restart.md).
A failover [booted a VM from below its overlay](bugs/failover-starts-a-vm-below-its-overlay.md). Each acted on what the registry had last heard.

## Old orders

| option | assessment |
| --- | --- |
| Drop every order at a cold start of the registry. | A power cut is a cold start too, and would leave fenced guests running and VMs down. |
| Check each order against the attachments and the host's report. | This alone misses a domain that has since left Tidewater's disks. |
| Have the host remember the tasks that it has finished. | This alone misses an order that ended without its task, or whose task an older service carried out. |
| **Both of the last two.** | This was chosen. Each covers the other's gap. |

## Overlays

| option | assessment |
| --- | --- |
| Guard every VM on NBD whose service was missed. | That leaves the last ten seconds, and all the time after a host is cut off. |
| Take `snapshot='no'` for the operator's word. | Existing definitions have it for other reasons, and it stops neither an explicit snapshot nor a block copy. |
| **Start no VM on NBD without a word that says just this.** | This was chosen. It costs automatic failovers of such VMs until their definitions have the note. |

The entry's old field for an unwatched guest holds the new fact, so the registry's format is the same.

## Wrong guesses

- That a VM's disks are those with its label. A spare disk has the label too.
- That a restore is a boot, as far as an adoption goes.
