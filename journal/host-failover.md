# Failing a whole host over

Date: 2027-01-05. Status: in force.

## The problem

After a host died, an operator ran `standby promote` and `disk attach --force` for each of its disks, in that order. That is 40 commands for 20 disks. Nothing kept a VM's disks
together, and a fence that was forgotten left two guests running.

## Who carries the order out

| option | why not, or why |
| --- | --- |
| The command line calls `standby promote` for each disk | An interrupted command leaves a VM half promoted, and automatic failover would need a second implementation. |
| The request's handler does it all | It dies with its controller. |
| A stored order that the leader advances (kept) | Each step is one transaction over the order and its disks' records, so any leader can take the next. An automatic failover only stores the same order. |

An order that comes back with a restored registry must not fail over a host that has been healthy for weeks. So an order accepts disks only in the generation in which it was given.

## All of a VM's disks, or none

Each standby wins its disk with a compare-and-swap of its own, on whichever controller it reaches.

| option | why not, or why |
| --- | --- |
| Check every standby first, and start all promotions in one transaction | A standby whose drive has hung, or whose host died a second ago, passes that check. Its VM would be split for as long as that fault lasts. |
| One compare-and-swap for all of a VM's records | It is exact. But the standbys may be on different hosts, so the registry would have to collect votes, on the one path on which every promise rests. |
| Hold the promotions until every standby has reported its fence (kept) | It is a two-phase commit made of parts that existed. A held promotion already made its standby fence the owner and ask in vain. No rule of the record had to change. |

What remains is the time between the release and each standby's next request, which is at most 100 ms. A host that dies then splits its VM. Even an exact commit would leave that VM
down, since one of its disks would be on a dead host.

The hold has one new consequence: a request that was refused may arrive again after the release. That is safe, because the standby's fence is durable and the request names its epoch. The model in
`ownership/tests/model` checks it.

## When the guest is fenced

Fencing at the start would stop a guest whose disks then stay where they are. Fencing after the promotions needs one more step, and leaves a woken guest writing meanwhile. So the fence is part of the
transaction that lets the promotions complete.

It only ends the old attachment, and does not attach the disk anywhere else. The operator may want the VM on a third host, and should not need `--force` for that. Unlike a detachment it leaves the
old host its socket, so that a woken guest gets errors and does not hang.

## When to hold back

A leader that has lost its own network sees every host fall silent. Failing over is still safe then, but it restarts healthy VMs. Kubernetes slows its evictions once 55% of a zone is unhealthy. We hold back
above a quarter, because a wrong failover costs every VM a reboot and a missed one costs one command. One silent host is always believed, or a cluster of three could never fail over.

Hosts that were cut off together do not return in the same instant. The last few would be overdue and no longer many, so the count of silence starts again when the holding back ends.

A standby knows whether its owner still streams to it, and that could veto an automatic failover of a host that only the controllers cannot hear. We left that out. Such a host cannot be managed, and its guests stall for good at
the next fault of a standby.

## Where a VM starts again

The first version could choose the destination of a migration that its source's death had cut short. The domain there was paused and would never run. Such a host is now used only if it reports the VM running.

## How long it takes

`tidewater-bench failover` pauses a host with 20 busy sync disks in 10 VMs, and times the command. With a debug build, etcd and devices in memory, on a shared machine, it took 1.70 s
(the median of three, and 1.74 s at worst). One run with TLS took 1.89 s. Neither figure includes starting VMs.

The bench gives its guests 3 s to connect. At a load of 500, four had not, and that run ended in an error after its 20 disks had been promoted.

## Failing back by hand

[The steps for hosts without the libvirt service](../docs/protection.md#failing-back) were run by hand, with and without their first step, with real libvirt and an emulated guest that checks its files.
The domain had the same `<uuid>` on both hosts, as a migration requires.

## What it does not do

The command does not waive its host. A waiver also starts every rebooted owner whose standby is there, and those may lack flushed writes.
