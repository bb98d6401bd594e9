# Off-site backups

Date: 2027-01-10. Status: in force.

## The problem

An off-site backup was an example script, with no schedule, expiry or alert. Its chain of qcow2 files needed a full backup every hundredth time, and a restore needed a whole raw file on the new host.

## The format

No option below was measured. They differ in what they can do.

| option | why not, or why |
| --- | --- |
| restic's format, through `rustic_core` | It cuts data by its contents, so a changed block can move later cuts. Its archiver takes files or streams, and would read the whole disk each time. It also deduplicates across tenants, so pruning needs the whole repository. |
| Fixed chunks of 4 MiB, as in Proxmox's backups | With 1% changed in runs of 64 KiB, 47% of the chunks change. Chunks of 64 KiB would be 33 million objects for 2 TiB. |
| A chain of increments | A restore reads every increment, and the oldest can never go. |
| Packs of small frames, read by ranges | One live frame keeps its whole pack, so pruning would have to rewrite objects that a restore may be reading. |
| **Chunks of what has changed, and a map for each GiB** | Chosen. No object is rewritten, a point is complete by itself, and each disk or VM is pruned alone. |

Its price is that outdated data stays in a chunk for as long as any of it is in use. So a backup stores the rest of a chunk again once under a quarter is. That reads more than what has changed, by at most a third over time.

## Running, dying and pruning without a lock

Conditional writes would give a lock, but not every store has them. So a run writes first and lists afterwards, and a pruning unmarks first and lists afterwards. One of two that race then sees the other.

- A single object for a point could vanish unnoticed, and a restore would then take an older point in silence. So each point has a second, empty object.
- The first design had a new run delete a dead one's marker, as a fence. A run that was only paused could then write its point after its data had been swept. Now any later run is the fence.
- The first test of such a sleeper still failed: the pruning had deleted its marker `begun`, so its late point looked like a damaged one. That marker now stays for a week.
- A tester found that pruning kept only the newest point of a VM, and so deleted the last backup of a disk that had left that VM. It now keeps the newest of each disk.

## What the store may get wrong

Testers then found 30 defects, most of them from trusting one answer of the store, or one clock. None needed a new format.

| problem | chosen | what lost, and why |
| --- | --- | --- |
| Another archive's objects open under the same key. | The point's backup has the archive's id in its name, which is checked. | Binding the id in the cipher would protect only new archives, and would need format 2. |
| Two series of one disk have no common order. | A point names the newest runs of the others. | The record's revision goes back with the registry, and means nothing in another cluster. A list of eras for each disk grows with every change of series. |
| A slow link looks silent during a write. | A window of writes, and a patience that doubles. | The library does not show a write's progress, and a client of our own would lose its settings for proxies and certificates. A deadline from a least rate would wait an hour on a dead connection. |
| Two `init` race. | A claim, and then a listing. | A store that ignores a conditional write says nothing. |
| A fast clock makes all points old. | The service asks the controller's clock too. | Counting from the newest point fails at the first push with that clock, and keeps a dead disk's history for ever. |

## A disk that is half restored

| option | why not, or why |
| --- | --- |
| An ordinary disk with a flag in its record | A lost registry rebuilds the record without the flag, and serves the half. |
| A scratch disk, and then a clone of it | It takes twice the space and time on ext4. |
| The agent reads from the restoring process | That process would have to be reachable from every host. |
| **The restore writes to the image that an import fills** | Chosen. Such an image is no copy until it is whole, also after a crash. |

## The schedule

A backup's name in the disk's record has its archive and its time. So the registry stores only the periods, and the same function says what is due and what is overdue.
A process that dies between ending a backup and storing its point delays the alert by one period.

## Measured

`lab/bench/archive` runs against SeaweedFS in memory, with TLS to the agent, and compares every byte. On a busy machine, 2 GiB were backed up at 0.69 and 0.87 of the rate of plain writes, and restored at 0.18 and 0.52 of the rate of plain reads.
Neither took over 235 MiB. With 1% changed in runs of 64 KiB, a backup sent 1.0% of the disk.
