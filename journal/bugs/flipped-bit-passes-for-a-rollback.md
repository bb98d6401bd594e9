# A flipped bit passes for a rollback

Date: 2027-01-09. Found by: independent testing of the checksums. Status: open.

**How it showed.** A bit flipped in the block that a lone disk's guest had written last, and the power was cut. The copy was quarantined, as at 805ffc35, and `disk recover` from it served the damage.

**Cause.** That block is the sample by which an older image is recognized. An older image may differ from it in just one bit too, so the sample cannot tell the two apart. The checksums of such an image are removed, because every block
that was written since would fail them.

**Fix.** None has been tried. Keeping the checksums would make errors of the old blocks that an operator wants to recover from a real rollback.

**Test.** `flipped_bit_passes_for_a_rollback.py` in lab/defects is expected to fail.
