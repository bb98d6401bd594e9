# A disk with a lost block never moved back

Date: 2027-01-09. Found by: independent testing of the fix for lost blocks. Status: fixed.

**How it showed.** A move or a new standby never began on a host that had a stale copy with the same lost block.

**Cause.** The owner took the lost block for a bad sector of its own, and waited for the leader to save that copy. The leader saw no reason to.

**Fix.** Only the owner's own bad sectors make it wait. A replica still refuses a mark over data that it can read.

**Test.** `disk_with_a_lost_block_never_moves_back.py` in lab/defects.

**Cost.** Nothing.
