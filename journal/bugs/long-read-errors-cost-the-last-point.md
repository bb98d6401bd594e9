# Read errors that lasted for 25 s cost a disk its last recovery point

Date: 2027-01-09. Status: fixed for an open standby's own point. Found by a review of the known issues.

**How it showed.** A disk's owner was dead. The standby's drive failed the reads of one block of its log for 35 s, while an operator tried `disk recover`. When the drive worked again, the standby had deleted its log and had no point.

**Cause.** [A timer](review-400-passing-read-errors-cost-the-standby-its-points.md) decided that the block was lost for good. Giving the point up is of use only if an owner can send another.

**Fix.** After those 25 s the standby also waits until its owner calls, for a stream or for a tail (`agent/host/last_points.rs`). Until then each read fails with an error that says so.
If the sector stays bad and the owner stays dead, `standby remove` gives the point up, and the image can be recovered as an unfinished one.

**Test.** `mirror/long_read_errors_cost_the_last_point.py`, also with `back` and `removed`.

**Cost.** A standby with a real bad sector starts over one reconnection later.

**A wrong first try.** A standby that was being opened waited for its owner too. Independent testing of the fix showed a deadlock after a power failure of both hosts: the sound owner's roll call waited for that standby.
So the timer decides again for such a copy. `audit/core/standbys_bad_sector_keeps_a_sound_owner_down.py` is the test.

**What remains.** The point is still lost if the standby's agent restarts during the errors, as the story shows with `restarted`. To end that, the copy must answer a roll call without having read its log.
The timer also decides for a VM's common point, and for a copy that is no standby any more. Keeping a pin that cannot be read would keep the standby's newest point from being read too, unless pins could be set aside without being deleted. That was not tried.
