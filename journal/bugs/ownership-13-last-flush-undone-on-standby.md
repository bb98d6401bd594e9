# A flush in the last second was undone on the asynchronous standby too

Date: 2027-01-05. Finding: ownership 13. Status: fixed with a standby, and [later](last-flush-is-undone-on-a-destination.md) with only a move's destination. Found by the review of 7da652d4.

## How it showed

The owner's device was snapshotted between a write and its flush, and the machine died before its next report. It booted from the snapshot, served the old data, and overwrote the write on its standby.

## Cause

The snapshot has the write's position without its data, exactly as after a power cut. So the roll call saw equal positions, and the owner then sent its version of every block that it had not synced.

## Fix

Recovery remembers the batches that were not synced when the copy stopped, also across a second restart. Once a roll call has approved the owner, and before it claims its epoch, it reads their blocks from
the standby's recovery point. It leaves out a block that was written again after that point. After a real power cut this only brings back writes that nobody had flushed, which is allowed.

An owner that cannot reach the standby raises `copy_error`, and gives up its approval. If the standby's host has died meanwhile, the next roll call waits for it, and a waiver ends that wait as usual.
A standby that has no point, differs, cannot read a block, or runs version 8 is passed over.

Raising the position at each flush was rejected. The guest would wait for a second sync, and an asynchronous standby would still hear of it only a moment later.

## Test

`reverted_devices::an_owner_takes_a_flush_that_nobody_has_heard_of_back_from_its_async_standby`, which fails on the build of 19d6aebb.

## Cost

An owner that has crashed with unsynced writes must reach its asynchronous standby before it serves, and reads up to about two seconds of writes from it. Before, only a controller had to reach that standby.
The handshake between agents has the new request `Point`, and the response `NoPoint`.

## What remains

A move's destination has no recovery point, and its blocks carry no positions. So nothing says whether its version of a block is newer or older than the one that the owner has flushed, and taking it
could undo a flushed write after an ordinary power cut. That is review 123. Keeping the destination whenever the owner had unsynced writes would need an operator after every such power cut.

That was tried in session 4. The destination lent its image at its durable position, and the owner took its interrupted blocks from there. The story of review 123 then passed.
But with a move that was still copying, the first of four ordinary power cuts replaced a flushed block with the destination's zeroes. A destination's position does not say which blocks it has. The change was taken out.

For the same reason a block stays as the owner has it if the owner has logged a later write to it than the standby has. That loses a write only if the snapshot fell after that later write, and before the end of a flush that had begun before it.
A checksum of each write in the intent log would settle both cases, at a price on every write and a new format of that log. So this is no proof that a fix is impossible: that one was not built.
