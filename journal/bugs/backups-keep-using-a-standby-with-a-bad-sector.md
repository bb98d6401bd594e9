# Every backup failed at a standby's known bad sector

Date: 2027-01-09. Found by: independent testing of recovery. Status: fixed.

**How it showed.** A backup failed at a standby's bad sector. Each later one was given to the same standby, although the owner was sound.

**Cause.** The owner did not know of the sector, and nothing rewrote it.

**Fix.** The standby [gets the block again](failover-to-a-known-bad-sector.md). For as long as it cannot read a block that its owner can, backups come from the owner.

**Test.** `backups_keep_using_a_standby_with_a_bad_sector.py` in lab/defects. No test has a sector that a rewrite does not cure.

**Cost.** The owner bears the backups' reads for as long as its standby cannot read a block.
