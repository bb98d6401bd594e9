# A small write made a damaged block irreparable

Date: 2027-01-09. Found by: independent testing of the checksums, before their release. Status: fixed.

**How it showed.** A guest overwrote just the damaged sector. Reads of the block kept failing, although the owner and its standby both held it as it should be.

**Cause.** The block's new checksum cannot be derived without the right old contents of that sector.

**Fix.** Such a block is sound if it equals what a standby reads and checks, once that standby has every write from before the question. A guest's read waits for that standby, within its 10 s.

**Test.** `small_write_makes_a_damaged_block_irreparable.py` in lab/defects.

**Cost.** A guest's read of such a block waits up to 10 s for the standby.
