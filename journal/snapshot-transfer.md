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

A handoff's preparation sends what is lacking, and its drain gives up if a snapshot has been taken since. A new snapshot waits up to 10 s for a sync standby.

## Cost

A standby is sent the blocks that were overwritten between the snapshot and the offer, although it may have had them. A block that changed in several intervals is sent once for each, as it is stored.
Nothing has been timed.
