# What a stolen key or a captured host can still do

Date: 2027-01-10. Status: in force.

[The manual](../docs/security.md) has the roles and the procedures. These are the findings behind its threat model, and the rules for rare recoveries.

## What a stolen certificate can do

| role | until it is revoked | afterwards |
| --- | --- | --- |
| guest | It reads and writes its disk, and reads that disk's open backups. | Nothing, once each agent has had its next orders. |
| viewer | It reads the cluster's state and metrics, but no disk's data. | Nothing. |
| maintainer | It can also stop guests by a failover, and have hosts run their patch scripts. | Nothing. |
| backup | It reads every disk, and can end other backups and schedules. | Nothing. |
| operator | It reads, changes and deletes every disk, and can revoke others. | A backup of the registry that it took has the consoles' passwords, and the key of the hosts' proofs. |
| controller | It does all that an operator can, gives agents orders, and rewrites the registry. | It can still pose as a controller to the command line and to OpenStack's services, which hear of no revocation. See [a lost controller](../docs/security.md#a-lost-controller). |
| host | It has [the disks that its host has a part in](#a-host-that-has-been-taken-over). | It can still pose as an agent to a guest on TCP whose connection it intercepts. |
| libvirt | It can [attach any disk to its host](#a-libvirt-service-that-has-been-taken-over). | A definition that it has stored stays until the VM's host stores another. |
| cinder | It reads, changes and deletes every volume, and fences their guests. It can neither reach another disk nor add a volume to a VM that is not Nova's. | Nothing. |
| nova | It fences the guests of the volumes that its host holds, and reads every volume's record. | Nothing. |
| bridge | It can hold up the draining of any host, or have a compute host called safe while servers without volumes run there. It reaches no data. | Nothing. |

Only [replacing the authority](../docs/security.md#replacing-the-authority), or its own expiry, keeps a revoked certificate from posing as a server.

## A host that has been taken over

Such a host has the same access as the guest to each disk that it has a part in, or holds a proof for.

- As a destination it can take the disk as soon as the move is admitted and not held. It cannot make the source delete its old copy, because the source believes only who has won the handoff.
- As a replica it can report writes that the owner lacks, which keeps an owner that has rebooted waiting for an operator. If the registry has started cold too, its word on the disk's size and attachments is believed.

For all other disks it can:

- read their records (names, sizes and places, but no data);
- lie about its free space, to attract disks that are placed automatically;
- say that its paths are slow, or that it has a guest which cannot reach other hosts, and so steer those disks or hold up their evacuation;
- report the address of a controller's machine. It then counts as running that controller too, and can hold up the patching of the others' hosts;
- inflate the `bytes_sent` of a move that it is the source or the destination of;
- have an invented copy listed as stale or kept, which gives it no access to the disk, or keep a disk whose owner has rebooted waiting for an
  operator, by reporting that such a copy is newer;
- say that the registry was rolled back. That begins a generation, which delays handoffs and restarts until their roll calls have ended.
  A disk whose owner is lost then waits for an operator, if the host says that it owns that disk.

It can also report false latencies of any disk, which `top` shows, and disks that never existed, until 4,000 records name it. They take no name that is in use, are attached to nobody, and serve nothing. Once the
host is revoked and waived, you can delete them.

In a roll call, its word that it owns a disk, has a replica or knows of a deletion counts only with the registry's keyed hash of that. A grant's hash covers the disk, its name, the host, the copy and
the epoch. Without it the disk waits for you, and the alert says that the host "cannot prove it". Start such a copy only if you trust its host. A new owner that crashed before it
stored the hash is believed if its source can have handed the disk to no other copy. An alert's command names only a copy that the record lists, that has a hash, or that a proven owner has noted.

A registry that was lost with no backup has neither the key nor the records. It believes each host about the disks that it lacks, until it has taken in all that
the host brought. At first it also believes a host that says that an older certificate was revoked. So keep revoked hosts off the network until `tls revoked` lists them again.

## A libvirt service that has been taken over

Only root can read this service's certificate. Its holder can claim that a VM is starting or arriving on that host, and so
attach any disk there. It can also replace the stored definition of a VM that it has claimed, which root on another host defines if the VM fails over. That is no more than libvirt's
migration already allows root on one host to do to the others. An agent that has been taken over gains none of this. It can refuse or misdirect the migrations to its own host.
The registry and its backups hold the domains' definitions, with their consoles' passwords.

## Client certificate proofs

A guest can open a `follow/` export on any agent. To prove that it acts for the guest, that agent gives the owner the guest's certificate, and the signature that its key made
in the TLS handshake. The owner checks the chain, the role, the name and the signature, so a certificate alone gives no access.

- A proof is not tied to a host or a time. Each agent that has seen it can use it again, until that host or that certificate is revoked. It outlasts
  its certificate's expiry, because otherwise a move would strand a running VM.
- **Only a guest's certificate makes a proof,** since an operator's would open every disk. So an operator opens `follow/` only on a host that has a part in the disk, such as the one in its `attach_uri`.
- Under TLS 1.2 the signature crosses the network in the clear. It is of use only with a host's key.

A host's right is checked when it connects to the owner, which it does anew at each move. If it has no part in the disk by then, an operator or a guest on a Unix socket is kept waiting,
and the agent logs the `disk attach` command that lets it go on.

## Revocations after a restore

A restored registry makes no change for an operator until it has heard every host, or has got no revocation back for 5 s. One that starts empty cannot check the hosts' proofs. It takes their word for ten minutes, unless it restarts, and after that raises `revocation_lost`.

## The test of etcd

The leader tests once for each process of etcd whether it lets other certificates in, which logs a failed handshake. Whom the members' own port admits is tested only if its URL has an IP address.

## Bounds on input

Nothing from a socket or a file should crash an agent, or make it allocate without bound. A controller replaces line breaks and control characters in all that hosts and their services report.

| what | bound |
| --- | --- |
| connections that have proved no right yet | 512 on the peer port for 5 s, and on the NBD port for 30 s. The address with the most is evicted first |
| NBD connections | 128 for a guest's certificate, or else for one export, and 2,048 on one listener |
| forwarded sessions | 256 for one host and copy, and 2,048 in all |
| NBD requests and unread replies | 256 KiB for each connection, and a pool of 512 MiB that nobody waits for |
| the authority's service | 256 connections, each for 30 s and one request of 64 KiB |
| a peer's frames and compressed spans | [fixed sizes](../lab/formats/protocol.md#frames), which are checked before they are read |
| decoded lists | grow with the bytes that arrived, never with the length that they state |
| an API request | 512 KiB, or 8 MiB for a report |
| files | checksummed; a log record has at most 64 MiB, and its sizes and counters are checked too. A damaged copy is set aside |
