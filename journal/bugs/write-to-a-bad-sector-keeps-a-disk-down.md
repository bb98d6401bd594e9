# A write to a bad sector kept its disk down

Date: 2027-01-09. Found by: independent testing of the checksums, before their release. Status: fixed.

**How it showed.** After a logged write to a sector that could be neither read nor written, the restarted agent never opened the copy.

**Cause.** Recovery reads the block's other sectors in order to move it, and the checksums widened those reads to the bad one.

**Fix.** It is that of [the sound neighbours](bad-sector-takes-its-sound-neighbours-along.md).

**Test.** `write_to_a_bad_sector_keeps_a_disk_down.py` in lab/defects.

**Cost.** A read that fails at the drive is made again in part, and those sectors are served unchecked.
