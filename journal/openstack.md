# OpenStack

`integrations/openstack` has a driver for Cinder and a subclass of Nova's libvirt driver. `scripts/test-openstack` tests them on a real cloud.
This entry has the decisions, what has been shown, and what is left. [Draining](openstack-draining.md) has an entry of its own.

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

## What a migration leaves behind

Nova asks Cinder once to delete the losing host's attachment. A source that dies before libvirt has begun never asks, and a cinder-volume that dies in its call leaves a successor that Cinder does not know.
One remedy for each would miss the next. So `leftovers.py` notes the attachments in the source's first check, before anything is attached, and afterwards insists on one for each volume.
Deleting the wrong one would fence the only guest. So it leaves the destination's alone unless libvirt has the domain at rest on the source, and Tidewater has the source as the holder.

With Cinder's API down during a rollback, Nova gave up halfway and left a running guest in `ERROR`. The driver now repeats that rollback. The test had waited for Nova's task to end before it restarted the API,
which can no longer happen. It now waits until the rollback has failed once, and checks the same things afterwards.
It then failed again, because Nova 34 raises libvirt's error even after a whole rollback. So any failed migration ended in `ERROR`, and would have held up a rollout. The driver drops that error if the guest runs on at the source.

## A tenant meets a move

A disk can neither grow nor change its VM label during a move. By reading, a tenant could therefore not detach or grow a volume that was still following its VM, or attach one that a rollout was moving.
The lab's volumes move in under a second, so no test had seen it. Waiting would run into OpenStack's timeouts. So such a request of Cinder's withdraws an intent's move, and the intent makes another.

## Roles

One role for all of OpenStack would put a key that can delete every volume on each compute host. So there are two. `cinder` cannot hand over. `nova` can change only a disk that its host holds, which is checked in the
transaction that makes the change. Both reach only disks that are named by a UUID. A prefix would be plainer, but a guest finds its volume by a serial number that begins like the id.

## Following

The driver could start a move after each attachment. That is lost if the driver dies in between, and refused if the VM moves on before its disks have arrived. So Cinder's attachment gives the VM [a machine's entry](openstack-draining.md#a-server-is-a-machine), and the disks follow that as they do under libvirt.
An empty volume is so placed at its first attachment without any data to send. One from an image is sent twice, since Cinder fills it before it learns of a host.

## The libvirt service

Its hook and the drivers would both attach and hand over, and it would restart VMs without Nova's knowledge. So it treats a domain with Nova's metadata as having none of Tidewater's disks. Its guards against a start on the wrong host and against outdated memory
are in the Nova driver, and rest on the registry's checks. Nothing replaces its watch for guests that are stuck. `vm adopt` refuses such a domain, because Nova writes its XML anew at each hard reboot, and would boot the stale original. A unit test covers the rule, and the service and its hook have run beside Nova once, by hand.

## What has been shown

Two clouds at a time shared five cores of a machine with a load of 40 to 330. They had a debug build, TLS, two controllers on etcd, and volumes with 16 MiB of data. Each scenario but the first has passed only once or twice.

| tests | what they cover |
| --- | --- |
| `Short` | two volumes, a migration by Nova, an evacuation by Tidewater, and a hard reboot; once from an empty cache |
| `Servers`, `Volumes`, `Evacuations` | the other operations, and the refusals |
| `Kills` and `KillsWhile...` | either nova-compute, either agent, cinder-volume or both controllers, at the attachment, the copy, the handover and the detachment |
| `Draining` | server groups, a cold migration, a return, a refusal by the scheduler, kills, and a rollout that reboots every host |
| Tempest 47 | Of 206, 180 passed and none failed, in 351 s. |

Tempest skipped 26. They need snapshots (11), backups (3), multi-attach (2), a second back end (2), or else encryption, managing an existing volume, a TPM, a serial console or Nova's manager role (one each).
Three need trunk ports, which this Neutron lacks. They fail, and Tempest turns that into a skip because it marks them as unstable.

## In the suite

The short scenario first ran beside the model of roll calls, which takes every core, and began by downloading OpenStack and by asking Cargo for a build with other features than the suite's.
Now `scripts/fetch-openstack` runs with the other downloads, the build tools are pinned too, and the scenario runs last, alone and offline. That adds two to three minutes.
So it has passed 28 times of 28, three of them with nothing of PyPI cached, at loads of 280 to 630. It has not been repeated on an idle machine.

## The guest's wait

In `Waits` an emulated guest reads, writes and flushes without a rest, and prints its own clock, which stands still during QEMU's pause. These are the longest rounds around each of nine switches, in milliseconds.

| disk | usual round | least | median | most |
| --- | --- | --- | --- | --- |
| a volume | 50 | 340 | 390 | 530 |
| Nova's local disk, with block migration | 40 | 150 | 220 | 390 |

So the handover costs a guest about 170 ms there. A second run had medians of 400 and 260 ms. The two series ran one after the other, on a load that varied. The request itself takes about 70 ms, with a new TLS connection and two round trips.
With a service killed at that step, it took 1.8 to 4.5 s. A connection that is opened before the switch would save some of the 70 ms, and has not been tried.

## Wrong guesses

- A limit of `null` leaves a limit as it is, and 0 lifts it. A retype kept the old limit until a test showed that.
- Glance refused the rig's boot disk as a damaged partition table, until its FAT had a hard disk's media byte.
- No function of Nova needs replacing at run time. A wrapper around the guest puts back the shared memory that Nova takes out of a migration's XML.

## Left to do

- Nothing has run with large volumes, heavy writes, KVM, guest networks, several cells or more than three hosts.
- A rollback before libvirt has begun is not repeated if Cinder's API is down, and a destination's nova-compute that dies within its last step may leave the server in `ERROR`. Neither has been played.
