# A small write makes a wholly damaged block irreparable

Date: 2027-01-09. Found by: independent testing of the fixes to storage. Status: open.

**How it showed.** Two sectors of a block were damaged, and the guest overwrote one. Its reads kept failing, although the sync standby had the block.

**Cause.** The block's new checksum cannot be derived without the right old contents of that sector, and the owner's block does not equal the standby's either.

**Fix.** None has been tried. The other sectors could be taken from a current standby, but that may already have writes which the owner has yet to apply, and a backup must not see those.

**Test.** `small_write_makes_a_wholly_damaged_block_irreparable.py` in lab/defects is expected to fail.
