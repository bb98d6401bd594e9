# A failover went to a standby whose bad sector had long been known

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

**How it showed.** A standby had an alert for a bad sector while its owner was sound. The owner's host died, and the guest got errors for that block.

**Cause.** Only an operator's `disk verify --repair` rewrote the block.

**Fix.** A replica tells its owner which blocks it cannot read, and the owner sends them again at once. That takes a new reply on the stream, which both agents must know.
An owner that dies before it has done so is still kept, because it has the only copy.

**Test.** `handoff_to_the_standby_forgets_a_bad_sector.py failover` in lab/defects.

**Cost.** The stream has a new reply, and reports have a new field. Each unreadable block is sent again.
