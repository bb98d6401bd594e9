# A small write to a damaged block stopped its standby

Date: 2027-01-09. Found by: independent testing of the fixes to storage. Status: fixed.

**How it showed.** The owner had a flipped bit, and its guest wrote another sector of that block while the standby's agent restarted. The standby never advanced again, and the block was never repaired.

**Cause.** The catch-up had to read the whole block. A repair needed the whole block too, and the standby lacked that write.

**Fix.** The owner lays the overwritten sectors over what another copy has lent. The block's checksum then decides, as in any repair.

**Test.** `small_write_to_a_damaged_block_stops_its_standby.py` in lab/defects.

**A second case.** If the missed write had replaced a damaged sector, the block's checksum had taken in the damage, and fitted no data. Marking the other sectors as lost would have given up data that both copies had.
Trusting the sectors in which the two copies agree would be wrong, since the owner's drive may have lost a write that the standby has missed too.
Since 2027-01-10 the block's place in the table holds a second sum, of the block before its damage and of the written sectors (`checksums/damage.rs`). That place was unused, so no format changes.
The test is `a_copy_that_has_missed_writes_to_the_damaged_sectors_repairs_their_block`, and the story shows it with `same`.

**Cost.** A crash of the owner within seconds of the write loses the second sum. It also fits no standby that has one write to a damaged sector and lacks a later one to that block. The block then stays an error until the guest has written all of it, and the standby does not advance.
