# A failed sync hid a flipped bit

Date: 2027-01-09. Found by: independent testing of the checksums. Status: fixed.

**How it showed.** A lone disk's drive flipped a bit, the guest wrote elsewhere in that region, and one sync failed. The damage was then served with no error.

**Cause.** The copy was opened anew as after a crash, so every open region became unproven.

**Fix.** The agent still knows which blocks it has changed since the last settling. As it closes the copy, it logs just those as unproven, and closes the regions.

**Test.** `a_failed_sync_costs_only_the_checksums_of_what_was_written` in the simulation, and `failed_sync_hides_a_flipped_bit.py` in lab/defects.

**Cost.** One more write to a drive that has just failed. It is tried once, and if it fails too, the regions become unproven as after a crash.
