# One bad sector kept a lone disk on its failing drive

Date: 2027-01-09. Found by: a review of the known issues. Status: fixed.

**How it showed.** A move, an evacuation, the emptying of a drive and a new standby all failed at the same sector for ever.

**Cause.** An image could not say that a sector is lost, so it could be copied only whole.

**Fix.** The copy gets a mark in that sector's place, which reads as an error. [lost-blocks](../lost-blocks.md) has the rules and the cost.

**Tests.** `lab/simulation/tests/lost_blocks.rs`, and `bad_sector_keeps_a_lone_disk_on_its_drive.py` in lab/defects.
