# How an agent knows that a guest may still be there

Date: 2027-01-09.

## The problem

Three bugs had one root. A [fenced guest rebooted into another tenant's attachment](bugs/deleted-servers-guest-takes-another-tenants-volume.md), a [second boot displaced an idle guest on TCP](bugs/second-boot-takes-the-disk-of-a-guest-on-tcp.md),
and [saved memory on TCP outlived another guest](bugs/saved-memory-on-tcp-is-restored-over-another-guests-writes.md). The agent knew only the record's live runs and its own open connections, and guessed the rest.

## Options

| option | verdict |
| --- | --- |
| A socket path for each attachment | It is exact. But a migration keeps the path, and every stored domain names `DISK.sock`. |
| Have Nova's driver destroy the old domain | It covers only OpenStack, and Cinder attaches before Nova is asked. |
| Keep fenced runs in the disk's record | A later disk of the same name has another record, a restore loses them, and it would wait for `upgrade finish`. |
| Never let a process into a second attachment | A volume could not be unplugged, detached, and plugged into the same VM again, which tenants do. |
| Believe every hang-up | A guest can make QEMU hang up and reconnect, by giving it rings that it cannot start. |
| End a run on TCP in the record at its goodbye | A tool that looks at the export beside an idle guest would end that guest's run, and its host would be called safe. |
| **Have each host remember its own guests** | Only that host can see them, and it needs no controller and no new version. |

## The rules

`ownership/guests.rs` has them, and the agent and the model both run it.

- A hypervisor keeps the attachment that it has. It gets another through the vhost-user socket only while it makes a new device, which shows in its read of the disk's configuration, and only if it was not seen to keep the disk beyond its fence. An NBD export names its attachment, so whoever names a new one was given it.
- Clients on TCP have left only if each of their connections has said goodbye. A run that the host does not remember has not.
- A client on TCP that comes after a goodbye begins a new run, unless a tool has only looked at the disk's header while a guest may be idle.
- A run that was seen to write nothing leaves saved memory valid.

The list is in `runs.json`, which is written before a client is answered. It is not synced, because no local process outlasts a power cut. A client waits at most a second for that write, so that a failed drive keeps no guest from a disk elsewhere.
A fence is then forgotten only if the agent also restarts before the write succeeds. Older agents ignore the file.

## A wrong guess

A hang-up was first compared with the last record that the host had received. But a host that is detached, or whose disk is deleted, gets no record that says so. The story's case with a namesake showed that.

## Sound guests that the first rules refused

A hypervisor first got another attachment if it had hung up in time, and the disk had no new label. Independent testing found the cases below. These options were judged from the code, and none was built.
The last two cases ended when the agent [looked for the plug](bugs/unplugged-disk-cannot-be-plugged-again.md) instead of the unplugging. The first is [a limit](bugs/disk-filled-over-tcp-refuses-its-first-boot.md).

| case | option | why not |
| --- | --- | --- |
| A tool filled the disk over TCP under version 10. | Believe that a run which the host does not remember has ended. | Version 10 notes no goodbye, so an idle guest leaves the same state, and a second boot would take its disk. |
| A disk returns from another VM, whose label libvirt's service moves only after the plug. | Clear the label when the disk is attached or detached. | A disk that is plugged in only with `--live` looks given up too, and would silently leave its VM. |
| The same, or a disk that was unplugged while no agent of version 11 ran. | Believe a hypervisor that has had no connection for some seconds. | A stalled one looks the same, so the fence between tenants would depend on timing. |

## Two failed attempts to let an idle guest back in

A guest on TCP is idle as its agent restarts, and `qemu-img info` then looks at its export. After that goodbye the guest's reconnection was a new run, which a successor forbids and which needs a controller. [The fix](bugs/look-beside-an-idle-guest-on-tcp-locks-it-out.md) came after these.

1. The client continued the old run if a successor forbade a new one, and some connection had said no goodbye. The story passed, but the model lost a write: the source reconnected, migrated and said goodbye, and a second boot wrote before the handover.
2. It did so only if the successor was also newer than the last goodbye. The model lost a write again: the guest was saved, and a second boot wrote during its restore.

The record does not tell a restore's successor from a migration's. The second attempt may be safe if `Change::Resume` ends the holder's run. That changes the record's rules, and was not tried.
