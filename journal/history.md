# One history keeps a copy's earlier instants

Date: 2027-01-10. Status: in force.

## The problem

Old blocks were saved through four hooks, in two formats. A frozen view had a nameless file, so a backup ended with its agent, and each view saved its own copy of every block.
A pin had a sparse file, an index and checksums, and with the list of pins each batch took four syncs. Neither could carry snapshots that last.

## The design

`Image::write` shows each batch to the copy's `History`, and nothing else saves old blocks. The instants that must last form a chain of appended layers, of which only the newest is written, with one sync for each batch.

| question | choice | what lost, and why |
| --- | --- | --- |
| How are old blocks stored? | Appended. An earlier trial overwrote 65 to 143 thousand blocks a second that way on ext4, and 32 to 37 thousand with a sparse file. | Reflinks left 100,000 extents in 1 GiB, and the next one held a writer for a second. Redirect-on-write needs a new engine. |
| In which frames? | Segments of 256 blocks between two copies of a head, which each batch writes again with more entries. | The log's frames have two heads and a parity block. A database that commits one block at a time would make its layer four times as large. |
| How is a torn batch told from damage? | By the image. If that still has the entry's checksum, the block was never overwritten. | A stored length for each batch is a second sync. |
| Where is the index? | With the reader, which builds it from the heads as it goes. So no write waits for it, and an instant that nobody reads has none. | An index for each layer needs a bitmap for each, which is up to 16 GiB for 256 layers of 2 TiB. |
| Is every view in the chain? | No. A view that need not last has a private layer of the same kind, which is never synced. | In the chain, each connection to a standby would cost two stores of the list and a merge, and giving it up might free nothing. |
| What does the last release find? | The undo files, which an agent writes again as it stops before `upgrade finish`. After a crash it finds a pin that it takes for damaged, and gives that up. | To write undo files until then would keep the old mechanism whole beside the new one. |

A layer is listed before it is begun, as a *spare*. So the pause in which a VM's disks get one instant has no I/O, and the image is synced afterwards.
A replay of the log may cross an instant without harm, because the image was synced before the instant counted, and the replay saves old blocks like any other write.

## What it gains

fio overwrote half of a full disk of 1 GiB at random, in blocks of 4 KiB at depth 32, over NBD. The drive was ext4 on a loop device in memory, and the cores were busy, so the counts are surer than the rates.
Each cell spans three runs, which took turns with those of 6d85be04.

| open backups | thousands of writes a second, before | after | MiB written to the drive, before | after |
| --- | --- | --- | --- | --- |
| none, and no log | 23 to 30 | 21 to 27 | 514 | 514 |
| none | 40 to 42 | 38 to 46 | 529 | 528 |
| one | 10 to 13 | 18 to 20 | 1,041 | 1,043 |
| three | 4.6 to 5.0 | 19 to 22 | 2,100 | 1,044 |

A first overwrite is a read and two writes in place of one write, and this drive spends about as long on each. So a guest keeps 0.4 to 0.5 of its rate here, and not the 0.8 that snapshots should reach on a drive with time to spare.
That has not been measured. A batch's old blocks are read, then appended, then synced, and only then is the batch written, so [those stages now overlap](snapshot-times.md).

2,048 commits of one block took about 2,070 flushes with no open backup, and 2,350 to 2,410 with one. The others are those of the layer, for which no commit waits.

## What went wrong

- A newest layer that had lost its end looked whole, so a backup read new data after an older copy of the file was put back. A trial with the real binary found that, and the simulation had no such fault.
  The witness now has the length after each batch, and the list has it two seconds later. What remains takes a drive that loses a durable write, within those two seconds of a power cut.
- The first build gave up a replaced standby's backup as it retired, since the rule for an evacuated owner now met both roles.
- A new copy that took over an image inherited its predecessor's backups. The simulation found that at once.
- The growth of an agent's memory [while a template is copied](bugs/exports-13-snapshot-memory.md) was blamed on the old list of pieces. It is still there without that.
- Merging began as a part of every release, which put it into a promotion's pause. It is now background work, except where a pin or a backup is released in the usual way.

## Cost

A copy with nothing to keep reads one flag for each batch, where it took a lock before. A backup's old blocks are now synced, once for each batch that is applied, and no guest's flush waits for that.
A bad sector in an old block that is about to be overwritten costs every backup and pin, and [snapshots only that block](snapshot-transfer.md).
