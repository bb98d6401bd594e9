# A small write to an unreadable block stops a disk

Date: 2027-01-09. Found by: independent testing of the fixes to storage. Status: open.

**How it shows.** A guest flushes a write to one sector of a block that the drive can neither read nor write. All its writes fail, and after 25 s the copy cannot be opened any more.

**Cause.** The write is in the log, so its block must be moved. That needs the block's other sectors (`apply_committed` in `tracking/refused_writes.rs`).

**Fix.** None has been tried. Those sectors could come from a replica, or else be given up as [lost](../lost-blocks.md). Recovery can do neither, because it runs before the copy has peers or knows the cluster's version.

**Test.** `small_write_to_an_unreadable_block_stops_a_disk_on_xfs.py` in lab/defects is expected to fail.
