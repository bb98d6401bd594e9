# Read errors that lasted for 25 s cost a disk its last recovery point

Date: 2027-01-09. Status: fixed for a standby's own point. Found by a review of the known issues.

**How it showed.** A disk's owner was dead. The standby's drive failed the reads of one block of its log for 35 s, while an operator tried `disk recover`. When the drive worked again, the standby had deleted its log and had no point.

**Cause.** [A timer](review-400-passing-read-errors-cost-the-standby-its-points.md) decided that the block was lost for good. Giving the point up is of use only if an owner can send another.

**Fix.** After those 25 s the standby also waits until its owner calls, for a stream or for a tail (`agent/host/last_points.rs`). Until then each read fails with an error that says so.
If the sector stays bad and the owner stays dead, `standby remove` gives the point up, and the image can be recovered as an unfinished one.

**Test.** `mirror/long_read_errors_cost_the_last_point.py`, also with `back` and `removed`.

**Cost.** A standby with a real bad sector starts over one reconnection later. If it cannot be opened and its owner has rebooted too, the roll call now waits for an operator, where it went on after 25 s.

**What remains.** The timer alone still decides for a VM's common point, and for a copy that is no standby any more. Keeping a pin that cannot be read would keep the standby's newest point from being read too, unless pins could be set aside without being deleted. That was not tried.
