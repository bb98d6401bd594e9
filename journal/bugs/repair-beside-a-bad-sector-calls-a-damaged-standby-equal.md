# A repair beside a bad sector called a damaged standby equal

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

**How it showed.** A standby differed in a range, and one of the owner's sectors in that range then went bad. After a repair and a promotion, the guest read the standby's damaged block.

**Cause.** The repair left that block out, and still counted as whole. Nobody remembered in which blocks the copies had differed.

**Fix.** The owner stores those blocks, in a new file that older versions ignore. A verification or a repair fails while it cannot read one of them, so the record gets neither a repair nor the end of the difference.
If another owner or an older version has found the difference, every block is suspect.

**Cost.** Such a standby cannot be promoted. The way off the drive is to remove it, which keeps it, and to move the disk with [that block lost](../lost-blocks.md).

**Test.** `repair_beside_a_bad_sector_calls_a_damaged_standby_equal.py` in lab/defects.
