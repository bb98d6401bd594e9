# A clone kept the damage of a block that was repaired meanwhile

Date: 2027-01-09. Found by: independent testing of the checksums. Status: fixed.

**How it showed.** A template had a damaged block, which was repaired while it was being cloned. The clone served the damage with no error.

**Cause.** A clone shared its template's blocks, and then checked the template. A repair in between gave the template a new block, so the check passed while the clone had the damaged one.

**Fix.** The check comes first. One block is shared before it, to find out whether the file system can share at all.

**Test.** `a_repair_of_the_template_leaves_no_damage_in_its_clone`, in crates/volume, and `clone_shares_a_block_that_is_repaired_meanwhile.py` in lab/defects.

**Cost.** One more call for each range.
