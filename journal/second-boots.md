# Telling a second boot from a migration

Date: 2027-01-05. Status: replaced by [handover](handover.md).

## The problem

A newcomer's first write used to fence every older guest. That is right for a migration, but anything that opened the newcomer's socket
was believed. After a failover the old host returns and starts its VM, which waits for its socket. `disk attach --migrating`, the first
step of migrating back, then wakes that VM. It boots, reads while the real VM writes, and fences the real VM. The same follows from a
`virsh start` that was abandoned, from a fenced VM that reboots, and from a boot on an attachment that a migration left behind.
Under libvirt each of the four routes took the disk from the running VM, and three of them left a corrupt file.

## The decision

The source of a migration stops before its destination reads. So a newcomer is a second boot if the writer writes after the newcomer's
first read, or if another guest is running. Reads within the first 4 KiB do not count, because over NBD the destination's QEMU reads the
first sector as soon as it starts.

**The registry holds what is known of each newcomer**: that it has not read, that it is reading, that it has become the writer, or that it is
a second boot. The stage only rises, so lists of attachments still merge in any order.

| where the fact is kept | cost | why not |
| --- | --- | --- |
| In the owner's memory | none | A restart, a handoff or a promotion between the read and the write forgets it. |
| In the owner's memory, and any change of epoch fences a newcomer | none | `evacuate --exec` hands the disk over just after the VM has migrated, so it would fence real VMs. |
| In the owner's files and the mirror stream | a sync and a round trip | A second path would decide fences, which [fencing](fencing.md) rejected for the same reason. |
| **In the registry** | one more swap and sync for a migration; one for the writer if there is a second boot | Chosen. Every new owner learns it from the swap that makes it the owner. |

The price is that a running VM's write waits for a controller once, if a second boot has read. A newcomer cannot read while no
controller answers, so that wait is long only if the controllers fail between the read and the write.

**A second boot is fenced at its own first write**, and not at the writer's. Either would be safe. With the later moment, a client that
only reads through a newcomer's export is never disturbed, and one step of the registry decides between the two guests.

**The owner asks whether another guest is running**, at the newcomer's first read and at its first write. Only vhost-user can tell: a
guest is running while a queue is started, and the server notes a stop before it answers the hypervisor.

| option | why not |
| --- | --- |
| Use the hosts' reports | They are up to a second old, and a migration's switch takes milliseconds. Waiting for a fresh one would pause each migrated VM. |
| Have the host write "running" into the record | It goes out of date when that agent dies, and a VM must be able to migrate away from a dead agent. |
| Take the old guest's reads as a sign of life | Not chosen, because both guests are promised that they may read. |
| **Ask the host over the peer port** | Chosen. It costs one connection each time, or 2 s if the host is silent. Silence means "not known", and the rule about writes still holds. |

**The age of an attachment does not show where the VM is.** A VM can migrate past an attachment that an abandoned migration left behind.
So a newcomer's rivals include later attachments, and an attachment becomes the writer only by its first write or by being the disk's only
one. A newcomer that has read does not yield to a later one that has not, because no other guest was known to be running when it read.
The writer's own writes ask nobody, as before.

**`disk attach` no longer takes an existing attachment for a retry.** The controller already recognises a retry by its request's id.
A plain attach is now refused whenever another host is attached. With `--migrating`, the host's attachment is used again only if it is
the disk's only one, or is the newest and has not read. Otherwise the host gets another beside it. Replacing the old one was simpler,
but it would fence a VM that is running on it.

**Only `--migrating` gives a host a second attachment, and `--force` leaves exactly one.** At first the rule above applied to every mode,
and `--force` spared all of its own host's attachments. Five torture runs showed the result: a plain attach made a new attachment beside
a live one, and after `--force` a guest on the host's older attachment went on writing, so that the forced guest was taken for a second boot.

| what `--force` keeps of its own host's attachments | why not |
| --- | --- |
| None, and it makes a new one | Repeating the command would fence the VM that it was run for. |
| The newest | It fences a VM that is writing, in favour of a migration that never arrived. |
| **The newest that has read or may write, or else the newest** | Chosen. That is where a VM on this host is most likely to be. |

**A migration's attachment is printed only once the owner has stored its number.** In a sixth run, `--migrating` exited 0 while the owner
was dead. The registry was then restored, no copy knew the number, and it was issued to the same host again. The guest that held the first
attachment could then write through the second. The price is exit 3 while the owner is silent, as with the other modes.

## The states of a guest on vhost-user

This section was added on 2027-01-06. One rule covers them: **a guest's memory names an attachment only once the registry would hear of any write that outdates that memory.**

| state | its rings name | what protects the disk from its cache |
| --- | --- | --- |
| It has booted, and made no request. | nothing | It has no cache. |
| It is bound to the writer's attachment. | that attachment | Another guest's write fences the attachment. |
| It has arrived, and is paused or waits for the registry. | the attachment that it came from | A new boot on an older attachment has its new one recorded as having read. The lineage is checked when it is bound. |
| It has arrived, and is bound to a newcomer's attachment. | that attachment | The attachment has read, so an older one's write marks it as a second boot. |
| It has left a newcomer's attachment, which was then detached. | that attachment | The lineage keeps the attachment only while every write passes through the registry. |

## What was checked

The fence's model has two new properties. No guest writes if another has written since it first read, and a newcomer is taken for a second
boot only if another guest wrote or was running. They hold through a move, a promotion and a crash with two guests (349,584 states), and
through a promotion with three (650,612 states). A further search lets the writer be detached at any moment while
there are two newcomers. A fence that ignores reads is caught.

`second_boots.rs` in `lab/acceptance` and in `lab/guests` take all four routes. Their 17 tests all fail with the earlier binary.

The runs below used libvirt 11.3, QEMU 10.0 with emulated processors, and three hosts with systemd that were installed from the package.
The guest rewrote, synced and checked files on ext4. The lab for them is not in the repository.

| run | before | after |
| --- | --- | --- |
| the four routes on vhost-user, with the real VM writing | it kept its disk in 0 of 4 | 4 of 4 |
| the four routes on vhost-user, with the real VM idle for 40 s | not run | 4 of 4 |
| after each of those: the alert, a migration back, a reboot and a check of every file | not run | 8 of 8 |
| migrations over vhost-user with the documented hook, a third of them idle | not run | 12 of 12 |
| migrations over NBD with the documented commands, a third of them idle, and then a boot from the stored definition | not run | 12 of 12 |
| the runbook's steps for failing back, with the old host detached and not | not run | 2 of 2 |

## What failed

- My first model let both newcomers read in every story. It had 1,984,686 states for one story, and I stopped the other at 22 GB. Now
  only the last guest reads. The story with three guests still had 7,245,056 states, which passed once, so it now starts with the
  attachments made and has no crash.
- I assumed that an owner knew the address of every attached host. It knew only those with a copy, so its question went unanswered and the
  second boot won. The tests with real QEMU found that, because their second guest writes without having read beyond 4 KiB.
- I asked only about older attachments, and took the oldest for the writer. A review showed that a second boot on a leftover attachment
  then took the disk from a running VM that had migrated past it and had only read, whether or not the source had been detached.

## What remains

An idle VM on NBD, a paused VM, and an idle VM whose agent is out of reach are not known to be running, so a second boot takes their disk.
The rule also judges only newcomers. A second boot on the host that an idle VM has just left uses the attachment that may still write.
[docs/guests.md](../docs/guests.md#a-second-boot) describes both, and an alert asks for the old host to be detached.

These ways of going further were considered and left out.

| option | why not |
| --- | --- |
| Refuse the writer's write if a newcomer that has read is running | The owner cannot tell a second boot on the old host from a real VM there that is on NBD or was paused. That VM is promised that its write wins, so a second boot on the new host would take its disk. |
| Count the start of a newcomer's queues as its first read | It would keep an idle VM from taking the disk back with a cache that is out of date. But it would also fence a newcomer that has read nothing and whose rival has stopped, which is promised that it may write. |
| Drop a write whose sender has died, instead of marking a reading newcomer | A write that the source's dead agent left on the network can arrive after the migrated VM has read, and that VM is then fenced. A probe of the connection would help only if the sender's host answered it, and the fence would have to know about connections. The outcome today is an outage that `--force` ends, and it loses no acknowledged write. [This has since been done](bugs/history-8-late-write-fences-migrated-vm.md). |
