# Moving the machines too

Date: 2027-01-05. Status: in force, but [stamps](stamps.md) has replaced its verdict.

## The problem

Operators empty hosts of VMs, and Tidewater moved only disks. Two trials with real libvirt followed the documents, which had the operator paste a script for `evacuate --exec`.
The script had to stay in a terminal for hours. It failed for a disk with no VM and for a VM whose disks were elsewhere. When libvirt's last reply was lost, it told the
operator to stop the healthy VM. And a `virsh start` on a host without an attachment hung, which under autostart stopped libvirtd from answering at all.

No speeds were compared for this decision. The options differ in what happens when something dies.

## Who talks to libvirt

| option | verdict |
| --- | --- |
| The agent | Access to libvirt amounts to root, and the agent parses what tenants send. |
| The controller, over ssh | Three machines would be root on all 2,000, and each would hold 2,000 connections. |
| **A small service on each host** | Chosen. It is given tasks that are safe to repeat, and keeps no state. |

The service runs `virsh`. Linking libvirt's library would make every host and workstation need it, and speaking its RPC protocol would be a project of its own. The price is three or four
short processes a second on each host.

At first it used the host's certificate, so that joining a host needed no second one. That was a mistake. The agent can read that certificate, so an agent that had been
taken over could have attached every VM's disks, and stored XML for root on another host to define. The service now has a role of its own.

## The order of disks and machine

| order | while it lasts | if the migration fails |
| --- | --- | --- |
| the machine first | every request crosses the link for the whole copy, which takes 704 s for 2 TiB at 25 Gb/s | nothing has been wasted |
| the disks first | every request crosses the link until the machine has migrated | the VM stays split for as long as it keeps failing |
| **copy, migrate, hand over** | requests cross the link for about a second | the VM is whole where it was, and the copies stay current for the next try |

The third was chosen. It needs no new state in the disks' records, because it only holds their moves.

## How a migration ends

`virsh migrate` can fail although the destination runs. So its result only counts as evidence. The source is asked once its job has ended, then the destination, and then the source
again. A pure function makes a verdict from the two answers and the attachments (`vms/verdict.rs`), and its tests go through every case.

My first design asked both hosts at the same time. It was wrong. One host's answer could then be from before the switch and the other's from after it, so that neither or both seemed to
run the machine, and the verdict fenced the real VM. For the same reason, a call from the hook starts the questions over.

If both hosts run the machine and neither guest has written, the source is kept, because its guest may have written since the switch
([a later fix](bugs/libvirt-1-resumed-source-and-new-guest-both-write.md) rests on that). The detach is a compare-and-swap on the disks' records, as a newcomer's first write
is, so exactly one of the two wins.

## The hook

A hook must not call libvirt, and libvirt answers no question about a domain while its hook runs. The hook therefore calls the controllers itself, and not the service, whose survey
it is blocking.

A report is up to a second old, so it cannot show that a VM is not running elsewhere. The controller asks the other host afresh, and then commits only if the machine's entry is
unchanged. Every admitted start writes that entry, so of two simultaneous starts one loses.

| when no controller answers | verdict |
| --- | --- |
| Let the domain start | It hangs on its socket, or is a second boot. |
| Wait | Twenty autostarts would keep libvirtd silent for as long as the outage lasts. |
| **Fail after ten seconds, and let the service start it later** | Chosen. The domains that follow wait one second each. |

## Smaller choices

- **`vm move` is an evacuation entry with a fixed destination**, as a return is. Grouping, admission, pausing, cancelling and `--wait` came with that. Such entries are pruned after an hour,
  because many look-ups scan all evacuations.
- **Disks follow when a machine arrives**, and not whenever they are apart from it. Otherwise an operator's `move start` would be undone at once.
- **A migration gets a fixed 40% of the link**, and two run at a time. Sharing by demand would need a control loop across two programs. Without `--uplink` there is no limit.
- **Definitions have registry keys of their own**, which the catalog does not cache. For 25,000 VMs at 4 KiB each they would take 100 MB in every controller.

## What was checked

The tests in `lab/acceptance/tests/acceptance/machines` run the real cluster, service and hook against a stand-in for `virsh`. One of them gives random orders and faults, and passed with 40 seeds.
Its guests write only between the rounds. `lab/hypervisors` has the scenarios with real libvirt. These cases were also run there by hand, once each, with emulated guests that check their files.
No guest saw an error.

| case | result |
| --- | --- |
| a start on a second host | refused in 0.3 s |
| ssh between the hosts does not work | the reason is shown, the alert fires, and the evacuation ends by itself once ssh works |
| a plain `virsh migrate`, and one whose `virsh` is killed | the disks follow the first, and the VM stays after the second |
| the source's service, or either host's agent, is killed during a migration | the move completes |
| libvirtd is killed at the source, or at the destination | the migration fails, and a later try completes the move |
| the move is cancelled during the migration | the VM stays, and the destination is detached |
| the domain is paused, transient or shut off | it moves, and keeps its state |
| the domain has saved its memory | the move waits and says why, and completes once the domain is started |

The limit on a migration's bandwidth was checked only as an argument to `virsh`. No test measures the link.

## What remains

A guest freezes at its first request if every controller fails in the last ten seconds of its migration. UEFI variables and a TPM's state are not in the registry, so a failover loses
them, and a domain that has them cannot be moved while it is shut off.
