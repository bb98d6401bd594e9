# Draining hosts through Nova

With only the drivers, an evacuation moved the disks and left Nova's VMs where they were, and a rollout waited until somebody had migrated them.
A migration by `virsh` would leave Nova's database wrong, so Nova must be asked.

## Who asks Nova

| option | verdict |
| --- | --- |
| `evacuate --exec` | It needs a terminal, and chooses hosts without Nova's rules. |
| The controller | It would need a client for Keystone, Nova and Placement, and every controller would hold an administrator's password. |
| A thread in each nova-compute | It would use more private names, and is down exactly while its host is being patched. |
| A bridge that poses as each host's libvirt service | The controller would then attach, detach and restart by libvirt's rules, beside the drivers. |
| **One bridge with a call of its own** | Chosen, and the only one built. It uses public APIs, and stores nothing. |

The bridge reports only the hosts whose digests differ from the leader's, and lists only the servers that have changed. It has run with three hosts, so neither has been measured at scale.
While a migration is under way it also lists all services, hypervisors and server groups in each round, which is the first thing to measure there.

## A server is a machine

Intents, the planner, returns and the rollout's scheduler all start from a machine's entry. So a server gets one, in the transaction in which Cinder attaches its volume, and none of those had to learn about Nova.
An entry that came only from the bridge's reports was the first plan. But without a bridge, an evacuation would then take the disks from under the VM and call the work done.

The entry's host is whoever holds the disks. Nova's word ends an ordered migration, but does not say how: Nova reports a failure for a guest that has arrived, if the source's nova-compute has restarted.

This replaced the `follow` option of attachments and handovers. That stored an intent at once, and dropped the wish if another move was under way or the host was cordoned. The entry's `wants_disks` lasts until it is met.

## Sending each byte once

The scheduler cannot be asked without starting a migration.

| option | verdict |
| --- | --- |
| Migrate first, to the scheduler's choice, and let the disks follow | It is simplest, and sends each byte once. But the scheduler knows no free space, and the guest's every request crosses the network for the hours of the copy. |
| Copy inside `pre_live_migration` | Nova's calls time out. |
| **Foretell the answer, copy, and name the host** | Chosen. The scheduler still checks a named host. |

The bridge reports free memory and vCPUs, zones, flavors' traits and server groups. Those map onto the placement rule's shares, prerequisites and `apart`, so two members of a group are not planned for one host.
An image's traits, aggregates and NUMA are not foretold. The scheduler then refuses, the host is barred for that server, and only then is anything sent twice.

## Formats

Protocol 10 is released, so nothing new is stored, and a controller of that release reads every entry.

- A server's entry has `nova` in place of a domain's UUID. No domain matches it, so no libvirt service touches it. A field of its own would be plainer, and can come with the next version.
- A revocation of the roles `cinder`, `nova` or `bridge` is filed as that of a guest with a name such as `cinder:cloud`. An unknown role would stop an older controller, and make agents' orders unreadable.

The roles and the bridge's messages are still additions to the API's types. An older controller refuses those certificates, so all controllers are upgraded first.

## What went wrong

- The first rollout stuck at its last host. After a live migration, Nova's source tells the scheduler that it *has* the server, which stands until that host's next periodic list. So the anti-affinity filter refused
  the only free host, and the bridge barred it for ten minutes. A refusal is now tried again, with the copies kept, if a member of the group has left that host in the last five minutes.
- Nova counts a service as up for a minute after its last heartbeat, and the lab's hosts reboot in five seconds. So a host is back only after a heartbeat that arrives in its agent's present boot.
- A host that has just been enabled keeps Placement's trait for disabled hosts for a moment. The bridge waits for that to go, or the scheduler would refuse.
