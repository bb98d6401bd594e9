# OpenStack

`integrations/openstack` has a driver for Cinder and a subclass of Nova's libvirt driver. `scripts/test-openstack` tests them on a real cloud.
This entry has the decisions, what has been shown, and what is left.

## Who hands over

Cinder is not told why a host is attached or detached, and a rollback makes the same calls as a success with the hosts exchanged. So it must not hand over.

| option | verdict |
| --- | --- |
| Cinder, when the source is detached | An evacuation or a deletion in the middle of a migration detaches the source too. The guest would also wait for two APIs and a queue. |
| The destination, when its domain runs | If libvirt's last reply is lost, the source resumes as well. A late handover would then let outdated memory write. |
| The source's `post_live_migration` alone | It is safe. But Nova polls twice a second and calls Neutron first, and nothing repeats the call if nova-compute dies. |
| **The source, as soon as libvirt's call returns, from a note on disk** | Chosen. Only this one was built. |

The note names the run and the successor, and is written before the migration begins. `post_live_migration` insists on it without a time limit, because Cinder's detach comes next.
After a restart, a thread sends any note whose domain is gone, since libvirt undefines the source only after a success. `destroy` removes the note first, so that a hard reboot is not taken for one.
Suspend and resume use the same notes.

Cinder's detach forces, so that an evacuation fences a guest that still runs. It does not force while a successor has a process, because that successor would end with its holder.

## Nova forgets a migration

With the source's nova-compute killed during the copy, libvirt finished the migration and the note handed the disk over. But Nova went on naming the old host, and Cinder kept both attachments.
Nova only clears the task when it starts, whatever the storage is. The first plan was to document that. Instead `recovery.py` notes the arguments of Nova's own last step, and takes that step after the restart,
or the rollback if the old QEMU has outlived its job. The price is three more private names.

## Roles

One role for all of OpenStack would put a key that can delete every volume on each compute host. So there are two. `cinder` cannot hand over. `nova` can change only a disk that its host holds, which is checked in the
transaction that makes the change. Both reach only disks that are named by a UUID. A prefix would be plainer, but a guest finds its volume by a serial number that begins like the id.

## Following

The driver could start a move after each attachment. That is lost if the driver dies in between, and refused if the VM moves on before its disks have arrived. So `follow` stores an intent in the transaction of the attachment or the handover, and cancels an outdated one.
An empty volume is so placed at its first attachment without any data to send. One from an image is sent twice, since Cinder fills it before it learns of a host.

## The libvirt service

Its hook and the drivers would both attach and hand over, and it would restart VMs without Nova's knowledge. So it treats a domain with Nova's metadata as having none of Tidewater's disks. Its guards against a start on the wrong host and against outdated memory
are in the Nova driver, and rest on the registry's checks. Nothing replaces its watch for guests that are stuck. A unit test covers the rule, but the service has not run beside Nova.

## What has been shown

The cloud had three cores of a busy machine, a debug build, TLS, the embedded store and volumes of 1 GiB. It starts in about a minute.

| tests | result |
| --- | --- |
| `Short`: two volumes, three live migrations and a hard reboot | passes, in 69 s |
| `Servers`, `Volumes` and `Evacuations` | Each passed once, before `recovery.py` was added. |
| `Kills`: either nova-compute, either agent, cinder-volume or the controller, from the memory's copy until the guest has arrived | pass |
| `Rollouts`: all three hosts reboot, and the test orders the migrations from Nova | passed once |
| Tempest 47, once and before `recovery.py` | Of 206, 180 passed and none failed, in 272 s. |

Tempest skipped 26. They need snapshots (11), backups (3), multi-attach (2), a second back end (2), or else encryption, managing an existing volume, a TPM, a serial console or Nova's manager role (one each).
Three need trunk ports, which this Neutron lacks. They fail, and Tempest turns that into a skip because it marks them as unstable.

The driver logs how long each handover's request takes. Of 44, which include resumes and the tests with kills, the median took 73 ms. Forty took 23 to 224 ms, and four took 1.1 to 2.2 s.
That is only a part of the guest's wait, which begins before libvirt's call returns.

## Wrong guesses

- A limit of `null` leaves a limit as it is, and 0 lifts it. A retype kept the old limit until a test showed that.
- Glance refused the rig's boot disk as a damaged partition table, until its FAT had a hard disk's media byte.
- No function of Nova needs replacing at run time. A wrapper around the guest puts back the shared memory that Nova takes out of a migration's XML.

## A design for draining through Nova

None of this is built. Today an evacuation moves disks and leaves Nova's VMs, and a rollout waits until somebody has migrated them.

The reconciler already copies a VM's disks, orders its machine to migrate, and hands the disks off. Only the executor of that order and the choice of the destination must differ.

1. A bridge, which is one more program in the package, holds Nova's credentials and a role of its own. It long-polls for orders as the libvirt service does, and reports each server as a machine whose manager is Nova. It keeps no state.
2. When an intent closes a host, the bridge disables the host in Nova with the intent's id as the reason. It enables only hosts with such a reason.
3. The scheduler cannot be asked without starting a migration, and copying inside `pre_live_migration` would run into Nova's timeouts. So the bridge reports each server's possible hosts, from Placement's candidates, its zone and its server group, and the placement rule takes those as one more need.
4. Once the disks are ready, the bridge asks for a live migration to that host. Since microversion 2.68 the scheduler checks a named host. If it refuses, the host is struck off for that VM and the planner chooses again. Only then is a byte sent twice.
5. The handover's `follow` already yields to those moves. A server that is shut off takes a cold migration and its confirmation. One that is suspended blocks its host, and says so.
6. A rollout counts a host as back only once the bridge reports its nova-compute up. A failover only promotes, and leaves the restart to Nova.

## Left to do

- The draining above, after which `Rollouts` must order no migration itself.
- `scripts/test` starts the short scenario, but has not been run with it. Nor has `scripts/test-openstack` been run with an empty cache.
- Kills at the other steps: in `pre_live_migration`, and within Cinder's calls. A source that dies before `live_migration` has written its note leaves the destination's attachment in Cinder.
- The guest's own wait for a handover, beside the same migration on a local disk.
- `follow` is dropped if another move is under way or the host is cordoned, and nothing takes it up later. It has no test below the cloud, and none with disks so large that the VM outruns them.
- The client has not been tried with several controllers. The refusals of encryption, read-only attachments, swapping and post-copy have no test, nor has the cold snapshot of a local root disk beside a volume.
- Cinder promotes a VM's volumes one at a time, so an evacuation can promote one and then fail on another.
- The new roles need samples in `lab/formats`, and `docs/openapi.json` and `docs/commands.md` must be generated again.
