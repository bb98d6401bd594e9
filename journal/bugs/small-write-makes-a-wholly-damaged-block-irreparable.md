# A small write made a wholly damaged block irreparable

Date: 2027-01-09. Found by: independent testing of the fixes to storage. Status: fixed.

**How it showed.** Two sectors of a block were damaged, and the guest overwrote one. Its reads kept failing, although the sync standby had the block.

**Cause.** The block's new checksum cannot be derived without the right old contents of that sector, and the owner's block did not equal the standby's either.

**Fix.** The owner takes the other sectors from a standby's newest recovery point, if that has every write from before the question, agrees in the overwritten sectors, has no lost sector there, and is not known to differ.
The standby may have writes that the owner has only staged, which a backup must not see early. So the owner applies those first, and their sectors then count as overwritten.

**Test.** `small_write_makes_a_wholly_damaged_block_irreparable.py` in lab/defects, and `a_partly_overwritten_block_takes_only_its_other_sectors_from_a_current_copy` in the simulation.

**Cost.** Only the standby's checksum vouches for such a block, as after a promotion. A standby that cannot open its point lends its image's blocks instead, so a response from a point now ends with one more, empty block.
