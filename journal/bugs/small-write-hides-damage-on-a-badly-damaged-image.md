# A small write hid damage on a badly damaged image

Date: 2027-01-09. Found by: independent testing of the checksums, before their release. Status: fixed.

**How it showed.** With 20 MiB of an image damaged, a write of one sector made the rest of its block readable, with wrong data.

**Cause.** The list of damaged blocks was full, and the write took a block that was not listed for sound.

**Fix.** The bound applies only to reads. Each such write lengthens the list by one entry.

**Test.** `small_write_hides_damage_on_a_badly_damaged_image.py` in lab/defects.

**Cost.** Such writes can lengthen the list of damaged blocks past its bound.
