# A kill left the regions of an idle disk open for good

Date: 2027-01-10. Status: fixed. Found by the simulation of full drives, damage and crashes together.

**How it showed.** An agent was killed a few seconds after its guest's last write. The next one kept every checksum. But after a later restart in good order, a flipped bit in those regions was served.

**Cause.** The list in shared memory said that no open block had changed, so there was nothing to settle. The log went on calling the regions open, and an orderly close removes that list.

**Fix.** An opening that relies on the list has the next settling close those regions (`Checksums::open`).

**Test.** `a_restart_of_an_idle_disk_after_a_kill_costs_no_checksum`.

The same simulation found that a copy could not be opened on a full drive if a power cut had torn one half of its `state`. The repair of that half now draws on the reserve (`storage/slot.rs`).
