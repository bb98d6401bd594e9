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
