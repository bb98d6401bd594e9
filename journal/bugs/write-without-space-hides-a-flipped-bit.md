# A write without space hid a flipped bit

Date: 2027-01-09. Found by: independent testing of the checksums. Status: fixed.

**How it showed.** A write covered a hole and a damaged block, and got `ENOSPC`. The damage was then served with no error.

**Cause.** Any failed write made all its blocks unproven, although a full drive leaves most of them alone.

**Fix.** After `ENOSPC` the range is read back. A block in which no sector equals the write's keeps its checksum.

**Test.** `write_without_space_hides_a_flipped_bit.py` in lab/defects.

**Cost.** One read for each such write. A block that has one of the write's sectors, even by chance, still gets a new checksum, because it may be torn. So do the blocks of a write that fails in another way.
