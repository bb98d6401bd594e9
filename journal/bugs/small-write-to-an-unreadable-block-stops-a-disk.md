# A small write to an unreadable block stops a disk

Date: 2027-01-09. Found by: independent testing of the fixes to storage. Status: fixed.

**How it showed.** A guest flushed a write to one sector of a block that the drive could neither read nor write. All its writes failed, and after 25 s the copy could not be opened any more.

**Cause.** The write is in the log, so its block must be moved. That needed the block's other sectors (`apply_committed` in `tracking/refused_writes.rs`).

**Fix.** Each sector that fails three reads, while the drive reads another file, is moved as a [mark](../lost-blocks.md). Reads of it fail as before, and a standby keeps its version. Recovery now opens the list of unreadable blocks first.

**Test.** `the_unreadable_sectors_of_a_moved_block_are_lost_and_its_flushed_write_is_kept` in the simulation. The story is `small_write_to_an_unreadable_block_stops_a_disk_on_xfs.py`.

**Cost.** Such a sector is given up at once, and not after 25 s, because every write of the disk would fail meanwhile. So a fault that refuses both reads and writes of just that block, and then passes, costs those sectors on this copy.
A standby that has missed the write refuses the marks, and does not advance until the guest has written the block.
