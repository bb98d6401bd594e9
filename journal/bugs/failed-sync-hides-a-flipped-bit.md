# A failed sync hides a flipped bit

Date: 2027-01-09. Found by: independent testing of the checksums. Status: open.

**How it shows.** A lone disk's drive flips a bit, the guest writes elsewhere in that region, and one sync fails. The damage is then served with no error.

**Cause.** The copy is opened anew as after a crash, so every open region becomes unproven.

**Fix.** None has been tried. The agent still knows which blocks it has written since the last settling. It could log just those as unproven, and close the regions. A block that it missed would be a false report of damage.

**Test.** `failed_sync_hides_a_flipped_bit.py` in lab/defects is expected to fail.
