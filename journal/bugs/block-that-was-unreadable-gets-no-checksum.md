# A block that was unreadable for a while got no checksum

Date: 2027-01-09. Found by: independent testing of the checksums. Status: fixed.

**How it showed.** A drive failed to read one sector while checksums were computed, and recovered. A bit that flipped in that block later was served with no error.

**Cause.** The block was stored as proven, with the value that stands for an unknown checksum. Nothing came back to it.

**Fix.** Such a block stays unproven. Proving passes over it until any read of it succeeds, its copy is opened anew, or ten minutes have passed.

**Test.** `block_that_was_unreadable_gets_no_checksum.py` in lab/defects.

**Cost.** A bad sector in an unproven block is read again every ten minutes.
