# Under OpenStack, a host was safe too early, and two failures left a VM unable to boot

Date: 2027-01-08. Findings: review 1330, 1331 and 1332. Status: fixed. Each was found on the real cloud, and none lost data.

## A host was safe to power off while a server was arriving

A server with only Nova's local disk was being migrated to birch when birch was evacuated. `host wait --safe` returned, and then the guest arrived. Nova names the new host only at the end, and the bridge listed servers by that name.
A server with a volume was covered only from the moment at which its new QEMU connected.

| option | verdict |
| --- | --- |
| List Nova's migrations | A record gets its destination only after both hosts' checks, and stays `running` for good after a crash. Builds and unshelvings have none. |
| Count a server with any task on every closed host | No host of a busy cloud would ever be safe. |
| **Ask Placement who has a claim on each disabled host** | Chosen, and the only one built. The scheduler claims as it chooses, whatever the operation. It costs one call for each disabled host in each survey. |

Only a server with a task counts, so a claim that Nova has leaked holds nothing up.
The scheduler may also have chosen a host and not claimed it yet. So the servers that were being scheduled when the bridge first saw a host disabled count for it too, until each has a claim on another host than its own or has ended its task.
A server that is stuck in such a task holds a drain up for at most 30 minutes from when the bridge first saw it, which is as long as Nova waits for its scheduler by default.
The test is in `Arrivals`, where cedar is the control. It plays a live migration, and no build.

## After a failed evacuation, the server could not boot

Without a sync standby, `server evacuate` must fail. But Nova detaches the dead host first, and never attaches it again. So every hard reboot failed after that host's return, although the data was whole.

Refusing the detach would not do, because a VM's first volume may have a standby and its second none. `reattachment.py` attaches the volumes again as the server starts.
It takes one from another host only after a failed evacuation, because otherwise that host may have the running guest.

## After its source had crashed in a migration, a server could not boot

The driver waited for the domain either to run or to vanish. After a crash it does neither, so the migration was never rolled back, and the host's draining waited for that.
Nova's record still named the destination's attachment, so a hard reboot deleted the source's as dangling, and failed.

A domain that does not run is no proof by itself, because a successful migration passes through that state too. So the note now has the host's boot id.
Nova skips a server with a task when it checks the power states, so after the rollback it may show the server as active until its next check, ten minutes later.

## What else was tried

These passed, once each: cancelling an evacuation, deleting the server, and crashing the destination, each during the copy of the memory; draining and returning a paused, a suspended and a shelved server; a rescue;
a rebuild of a grown volume during a prepared move, after which no old byte showed on any of the three hosts; and 15 requests by each of the three roles.
A volume with 400 MiB of data was drained with 400 MiB sent. When a host was cut off and its server evacuated, the new guest found the old one's last flushed write, and the old guest's next write failed.

The bridge reported each of Nova's refusals as "Unrecognized schema in response body". It now gives Nova's reason.
The manual's commands failed when they were pasted, because the second did not wait for the first one's volume.

Two outcomes came from OpenStack's own code, and were fixed later. Nova puts a running server in error if the source's libvirtd is killed in its migration. And Cinder refuses to evacuate a server whose source has died in one, until the old attachment is deleted.
