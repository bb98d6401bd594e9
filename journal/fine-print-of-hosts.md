# The fine print of hosts and of the registry

Date: 2027-01-10. Status: in force. These limits hold, but too few operators meet them for [hosts](../docs/hosts.md) and [the registry](../docs/registry.md) to list them.

## Storage

- While `/dev/shm` is full, each unflushed write waits for a sync, and so does a write to any disk's unused space.
- The agent cannot use the blocks that ext4 keeps for root, and what it frees may go to those. With such blocks it allocates before it acknowledges a tracked write, and its spare files take up to 272 MiB.
- `--reserve` fixes the size of the files `reserve` and `reserve.d`. Space that becomes free refills them before guests get any.
- Stale copies give way in this order: those of aborted moves, those of ordinary moves, those that a return may want, and those that a failover has left.
- Under `--overcommit-max`, an import is refused only once its host is past the limit.
- A full drive or a bad sector is no failed flush. Where a kill during a sync calls for a replay that cannot be made, the agent goes on, and only the unflushed writes count as lost.
- A standby that cannot read a block of its VM's common point gives that point up, and so does a promotion. While its owner is down, `standby remove` gives up what it keeps. It may then try only when a command reads it, and each try counts for at most 5 s.
- After ext4's failed writes, a replica that is being compared asks its owner for the unreadable blocks. An owner's image keeps giving `Input/output error`. XFS was not seen to do that.
- A host that is over three quarters busy spares no processor for compression by itself. Reno is used below 0.5 ms.

## Drives

- An imported image goes to the drive on its file's file system, if that has room. `disk show` gives an empty `path` for a copy whose host has not named its drive.
- An owner that reboots waits for a replica on a missing drive, and a disk that is deleted meanwhile leaves a kept copy.
- While a drive is emptied, a standby's readers are disconnected. A disk waits while it is moved, backed up or cloned, and its copying starts again after a crash. It goes to another host if copying it fails.
- A stale copy counts as needed while its disk is not served. `--data` can be retired, but the agent needs a working one to start and to make new copies.

## Names

- A removed host that returns serves none of its disks, and its copies are kept. A move to it waits until its `--give-up` time.
- A host with no network card keeps its name at a new address only if neither its kernel nor the leader has restarted.
- A new machine with the old one's address, `/etc/machine-id` and cards looks like one machine that has booted without its data drive. The old directory gets the name back by itself in two cases:
  the new one has never owned a disk and had no guest when it was last heard, or the machine has not rebooted since the new one was registered.

## etcd and the registry

- A member counts as down if its machine refuses connections to port 2379, or if its guard says so on port 2380. If one is dead and another reboots, the third restarts by itself, which takes about 9 s.
- The guard reads the `ETCD_` variables and honours `--wal-dir`. With `--config-file`, etcd would ignore the revoked certificates. A member with `--force-new-cluster` starts at once.
- The leader compacts etcd's history down to the last 1,000 revisions and at least two seconds. A machine on the list in `cluster.json` gets a controller's certificate when it joins.
- A backup lacks the history of any move that ended in that very moment. It can be restored into either kind of store. A restore loses the copies' last known positions.
- After a restore, a deleted disk that still has a copy waits for the operator, if a host remembers its deletion. An interrupted command is repeated only if it concerns just a host, a rack or a revocation.
- `disk recover` refuses a stale copy that had a sync standby, unless the registry remembers its handoff, because it may hold writes that it never acknowledged. A kept copy is never refused.
