# A replica gets a snapshot as its difference from an instant that it has

Date: 2027-01-10. Status: in force.

## The problem

A snapshot must survive moves, promotions and failovers, so each replica needs it. A stream carries only the disk's present.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Each copy begins its own layer at a cut in the stream | It sends nothing, but a standby that is catching up, and every destination, has no cuts. Those need a transfer anyway, so there would be two mechanisms. |
| Both copies begin a hidden snapshot at one cut, and the older layers are sent as they are | A move's stream would have to learn cuts. |
| **The replica takes its image at any moment, and is sent whatever may differ from that** | Chosen. The stream does not change at all. |

## The rule

The header of `volume/volume/snapshot_transfer.rs` has it. The blocks that may differ are those that the owner has saved since the snapshot, and for a destination also those that it may still lack.
Older snapshots follow newest first, each as its difference from the next. `volume/history/insertion.rs` puts the new layer before its anchor, and first shields the layer before from it.

| question | choice | what lost, and why |
| --- | --- | --- |
| In which order are blocks sent? | In that of the layers, which are read 4 MiB at a time. | The first build went by the disk's order, through a view. That is two reads for each scattered block, one after the other. |
| How does a broken connection resume? | The replica keeps the unfinished layer for five minutes, and lists the blocks that it has. | A cursor is smaller, but means nothing once a merge has changed the owner's layers. |
| How does an owner know what a replica holds? | It asks every three seconds, and before each handoff. | It once remembered the answer. A standby that then lost its layers was never sent them again, and nothing said so. |
| How is it paced? | At the stream's rank, within its `--limit`, and among its bytes. Up to 16 MiB go as a standby's catch-up does. | As a forwarded guest's requests, it went ahead of every move, and was not counted. |
| What if the replica's image was wrong? | A repair, a block that cannot be read, or a first pass that starts over makes it doubt its snapshots, and the owner sends them anew. | It once dropped them first, so one bad block cost them all if the owner died meanwhile. Only a replica without room for both still does. |
| What of an old block that cannot be read? | A write with that block's checksum is a repair, and its data is saved as the old. Any other costs the snapshots that one block. | It once cost the whole chain. |
| What does a return send? | Only the new snapshots, since an heir keeps its layers. It reads them against their checksums first, as a standby does before a promotion. | |

A handoff keeps new snapshots waiting from its last question until its gate is closed. Otherwise a snapshot every second ended every attempt.

## What went wrong

- A resumed transfer also resumed an anchor that the owner had refused, so one lost race stopped a move for good. An offer now counts as unfinished only once it has been accepted.
- A repair makes a replica doubt its snapshots at once, but its blocks arrive later and move no position. A new anchor could still have had the wrong block, so a replica that is known to differ is sent nothing.
- The fill log seemed a danger, since its recovery erases blocks. It does so through `Image::write`, so the history saves them like any others.

## Cost

A standby is sent the blocks that were overwritten between the snapshot and the offer, although it may have had them. A block that changed in several intervals is sent once for each, as it is stored.
The transfer has one connection and no compression. A restart of either agent starts the snapshot that was on its way over, but not those that had arrived.
A block that was wrong without a checksum to show it, and that the guest overwrites before any comparison, stays wrong in that replica's snapshots.
