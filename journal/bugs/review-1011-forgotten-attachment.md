# A host with an idle guest was called safe after a restore

Date: 2027-01-08. Finding: review 1011. Status: fixed.

Three parties can know of an attachment: the registry, the disk's owner and the guest's agent. A restore, a waiver and a restart silenced one each, and QEMU's NBD client does not reconnect while it is idle.

Calling every host unsafe while any record is provisional would have closed this, but one dead owner would then stop all maintenance. The socket's file is a fourth witness, because an agent leaves it when it stops.
So an agent reports the sockets that it finds as it starts, if they were made since the host booted. Any socket on a host, found or open, is an obstacle until a confirmed record accounts for it.
If the registry has forgotten the whole disk, it is one until every host has been heard. A host with libvirt is exempt, because libvirt says which guests run.

The cost is a host that waits needlessly, if it was detached while its agent was down, has not rebooted since, and that disk's owner is silent after a restore.

The story is `hypervisors/forgotten_attachment_leaves_its_host_safe.py`.
