# A flush in the last second is undone although a move's destination has it

Date: 2027-01-09. Found by: the review of 7da652d4. Status: fixed.

## How it showed

The owner's device was snapshotted between a write and its flush. Its machine died and booted from the snapshot, served the old data, and overwrote the destination's.

## Cause

A destination [cannot say which writes it has](ownership-13-last-flush-undone-on-standby.md), so an earlier attempt put its zeroes over a flushed block.

## Fix

The log has had a checksum for each block of each write since then. After a loss of its cache, the owner stores those of the writes that were logged without data, in the file `bare-writes`. Before it serves, it checks the last write to each place against its image, reads the missing ones from the destination, and takes only data with the right checksum. It makes such a trim again.

A write of which a later one has changed a part cannot be recognized, and neither can an earlier version of a block.

## Test

`reverted_devices::an_owner_takes_a_flush_that_nobody_has_heard_of_back_from_its_destination`.

## Cost

After a power cut, an owner that lacks such writes must reach its destination before it serves. Before, only a controller had to. `move abort` ends the wait. The handshake has the new request `Image`, which a destination of version 10 is not sent.
