# A damaged block was repaired with an old version

Date: 2027-01-09. Found by: independent testing of the checksums, before their release. Status: fixed.

**How it showed.** A bit flipped in an extent block of a guest's ext4, after a move. The guest read that block as it had been before the move, with no error.

**Cause.** The checksum was CRC-32C. ext4 ends such a block with the CRC-32C of its rest, so all its versions had one checksum, and the stale copy's passed for the right one.

**Fix.** The checksum is now made of an XXH3 hash of each sector. A wrong version passes once in 2^32 times, as any damage does. [checksums](../checksums.md) has the cost.

**Test.** `damaged_block_is_repaired_with_an_old_version.py` in lab/defects.
