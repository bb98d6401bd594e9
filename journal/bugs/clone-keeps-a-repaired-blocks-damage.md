# A clone kept the damage of a block that was repaired meanwhile

Date: 2027-01-09. Found by: a reading of the checksums' code. Status: fixed.

**How it showed.** Only in a unit test. The window was not hit on the real programs.

**Cause.** A clone shared its template's blocks, and then checked the template. A repair in between gave the template a new block, so the check passed while the clone had the damaged one.

**Fix.** The check comes first. One block is shared before it, to find out whether the file system can share at all.

**Test.** `a_repair_of_the_template_leaves_no_damage_in_its_clone`, in crates/volume.

**Cost.** One more call for each range.
