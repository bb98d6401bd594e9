# Copies that only an operator may delete

Date: 2027-01-04. Status: in force.

## The problem

`host remove` was refused while a lost host owned disks, so the operator had to delete them. When that host returned, its agent
obeyed the deletion within a second, and the only copy was gone. The missing rule is that a copy which may hold flushed writes that
the owner lacks is never overwritten or deleted without an operator's word.

## The representation

| option | why not |
| --- | --- |
| The agent moves a doubtful directory aside | The controller could not list it, recover from it or alert on it |
| A new role | Every match on roles changes, though the copy behaves as a retired one does |
| **A reason on the retired copy's entry** | chosen |

`Record::apply` refuses to discard such an entry, so no caller can forget the rule. A deleted disk's record stays while it has one.
The copy also stores the reason in its own directory, because the registry can be lost too.

`disk delete` does not count as the operator's word for a kept copy. It is the very command that people run on a disk that they have
given up for lost. For the same reason it keeps the owner's copy if that host is down. The price is an alert and a second command
after deleting a disk on a host that was only rebooting.

## What `host remove` does with a disk that only that host had

Deleting the disk would discard an asynchronous standby, which is then the best copy in reach. Leaving the record as it is would
let the host serve again on its return, beside a VM that has been started from a recovered disk. So the disk is written off: the
owner's copy is kept, and a copy that does not exist takes its place.

A move to a removed host used to fail at once, before its `--give-up` time. Aborting it would make an evacuation leave the disk
where it is. It now runs on until it gives up, and the leader clears the record afterwards.

## The audit

| path | finding |
| --- | --- |
| Expiry of retired copies | Safe: it needs a serving owner. It now skips kept copies |
| Reuse as a seed | A stale copy was consumed even if the owner was lost. It no longer is |
| Promotion and rebuilding | Safe: the standby is listed as having every write |
| `standby remove`, `move abort` | An operator's word, but the replica is kept if the owner is waiting to hear from it |
| A move that gives up, or is redirected | This ended the owner's wait for that destination with no operator's word. Both now wait |
| `host remove` | It released a standby or a stale copy even if the owner was lost too. These are now kept |
| Sweeping by tombstone | It deleted copies that had won later epochs. The tombstone now names the last owner |
| A damaged replica | The agent deleted the image and started empty, even if the owner was dead. The image now stays, as the seed |

## A wrong guess

I first decided at the moment of deletion whether the host was down. A host counts as up for 5 s after it dies, and a script
deletes sooner than that. So the copy is also kept if its host is found to be down before it has confirmed the deletion. If the
host had obeyed just before it died, it reports the copy as missing, and there is no alert. That entry stays in the registry until
it is discarded.
