# Who knows of a snapshot

Date: 2027-01-10.

## The problem

A snapshot's blocks are in its copies' [histories](history.md). Its name must be decided once, so that is in the disk's record. Either side can go back: the registry is restored or lost, and a copy misses
changes while its host is down. A snapshot may be the only way back from damage, so none may go by accident. One that an operator has deleted must not return either.

## When a copy releases one

| option | verdict |
| --- | --- |
| When a later record lacks it, as with backups | A restore of the registry then deletes every snapshot since the backup, and its loss deletes all. The model shows that. |
| The roll call lists all that the copies hold, and absence counts afterwards | A copy that has missed the roll call would release what only it holds. |
| The record lists the copies that it has heard in this generation | A snapshot that is deleted while its standby is down comes back after any cold start, which for one controller is every restart. |
| **On a tombstone, or on absence within the generation that listed it** | Anything else is reported, and the record adopts it. |

So each copy stores the snapshot's name and time with its layer. A tombstone goes once every copy has reported a record that has it. The first idea was to drop it once no report listed the snapshot. The model
showed that this brings a snapshot back: the report can be older than the copy's receipt of it. Tombstones go with the disk's next change of snapshots, so they cost no transaction of their own.

`ownership/tests/snapshot_model.rs` has two copies, reports of any age, and restarts, restores and losses of the registry. It passes with 215,000 states for one snapshot and two cold starts, and with five million for two
snapshots of one name and one cold start. The second takes two minutes, and runs only with `TIDEWATER_MODEL_DEPTH`.

## Who holds one

The first design stored each snapshot's holders in the record. Every move and every new standby would then rewrite up to 256 entries, and the list would still trail a full drive that drops a layer.
So the reports say it. A copy may go only while the owner or the standby reports each snapshot that it may hold, and a silent copy may hold them all. That uses the rule which already guards a VM's common point.

The API tests found the one way round that rule. A failover makes the former owner a seed within the standby's own compare-and-swap, which no policy sees. So the record now spares the former owner of a disk
that has snapshots, and the leader makes it a seed once the new owner has reported them all.

## Cost and remainder

- A record grows by about 150 bytes a snapshot, and a report by 19. A handover stores all of a VM's records in one transaction of at most 1 MiB, so a VM's snapshots may take half of that.
  `disk set --vm` checks this too, but a disk that libvirt's definition adds to a VM is never refused.
- If the former owner is back before the leader has made it a seed, the new standby there is filled from nothing.
- A record keeps 512 tombstones. A copy that stays away through more deletions than that, and a cold start, brings its snapshots back.
- A restore forgets later deletions. Such a snapshot is listed again, raises `snapshot_lost`, and must be deleted once more.
- A copy that a roll call has merely found counts only if it can prove itself, because any host can claim one. At first none counted, and such a copy was then kept for good, for snapshots that no operator could name.

## Under faults

The simulation's `tests/snapshots/reverts.rs` has run 8,000 stories, with 28,000 reverts, 7,500 clones and 7,400 failovers amid a revert. Of those reverts, 11,800 tries were cut short by a crash and 5,100 by a handoff. It found no fault of the product.
Its clones are reads of a snapshot's extents and blocks, so the filling of the new disk is left to torture.

Torture ran with `--snapshots` on two clusters at a time, one on each kind of registry. The build was unoptimised, and the machine's 32 cores had a load of 50 to 200.

| mix | faults | handoffs | snapshots | images read | reverts | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| usual | 253 | 157 | 304 | 933 | 49 | passed |
| failovers | 53 | 31 | 65 | 209 | 14 | Five recoveries took over 30 s. One was [a real stall](bugs/power-cut-holds-up-a-standbys-snapshots.md), and the rows from the fourth on have its fix. |
| rollbacks | 152 | 148 | 209 | 650 | 42 | One recovery took over 30 s. |
| failovers | 132 | 89 | 147 | 494 | 27 | passed |
| rollbacks | 152 | 141 | 210 | 701 | 35 | Two recoveries took over 30 s. One move ended after about 31. |
| usual, with reverted disks that grow | 130 | 73 | 145 | 488 | 32 | passed |

No snapshot read wrongly, no disk was read half reverted, and no write was lost. The other late recoveries came while the load was about 100 or more and `disk show` alone took up to a second, so they are put down to that. No control without snapshots was run to prove it.
In one of them a promotion outlasted the four seconds after which its standby fences the owner, several times over. Snapshots lengthen a promotion, so that may need a remedy on slow hosts.
Half of the runs have thus failed, and `--snapshots` stays out of the suite. Only five of the faults filled an agent's file system.
