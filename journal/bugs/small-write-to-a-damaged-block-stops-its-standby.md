# A small write to a damaged block stopped its standby

Date: 2027-01-09. Found by: independent testing of the fixes to storage. Status: fixed.

**How it showed.** The owner had a flipped bit, and its guest wrote another sector of that block while the standby's agent restarted. The standby never advanced again, and the block was never repaired.

**Cause.** The catch-up had to read the whole block. A repair needed the whole block too, and the standby lacked that write.

**Fix.** The owner lays the overwritten sectors over what another copy has lent. The block's checksum then decides, as in any repair.

**Test.** `small_write_to_a_damaged_block_stops_its_standby.py` in lab/defects.

**Cost.** None. If the missed write has replaced a damaged sector, no checksum is known, and the block stays an error until the guest has written all of it. The standby does not advance meanwhile. No fix for that has been tried, and the story's `same` is expected to fail.
