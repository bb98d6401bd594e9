# A bad sector took its sound neighbours along

Date: 2027-01-09. Found by: independent testing of the checksums, before their release. Status: fixed.

**How it showed.** A lone disk with one bad sector moved, and all eight sectors of that block were marked as lost.

**Cause.** Every read was widened to whole blocks in order to check them.

**Fix.** If that fails at the drive, only the wanted sectors are read. Their block cannot be checked, so they are served as they are, unless it was known to be damaged.

**Test.** `bad_sector_takes_its_sound_neighbours_along.py` in lab/defects.

**Cost.** A read that fails at the drive is made again in part, and those sectors are served unchecked.
