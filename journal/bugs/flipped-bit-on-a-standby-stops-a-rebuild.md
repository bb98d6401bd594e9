# One flipped bit on a standby stopped its owner's rebuild

Date: 2027-01-09. Status: fixed. Found by independent testing of the core.

**How it showed.** An owner's host came back without its copy, and one block of the sync standby failed its checksum. Each try of the rebuild failed at that block, and the whole disk stayed down.

**Cause.** A move and a recovery pass an unreadable sector on as [lost](../lost-blocks.md). A rebuild did not.

**Fix.** The standby lends its point through the same salvage as a recovery (`volume/salvage.rs`), once a request has failed for 25 s. No reply may take that long, so the owner asks for the failed pieces again each second, and no longer starts over for them.

**Test.** `damage/flipped_bit_on_a_standby_stops_a_rebuild.py`, which also checks that the block is an error and that its neighbour is right.

**Cost.** The disk is down for 25 s more for each 16 GiB that has such a block. It needs `upgrade finish`. A stale copy that still has the block is not asked for it.
