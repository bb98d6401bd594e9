# Read errors that lasted for 25 s cost a disk its last recovery point

Date: 2027-01-09. Status: fixed. Found by a review of the known issues.

**How it showed.** A disk's owner was dead. The standby's drive failed the reads of one block of its log for 35 s, while an operator tried `disk recover`. When the drive worked again, the standby had deleted its log and had no point.

**Cause.** [A timer](review-400-passing-read-errors-cost-the-standby-its-points.md) decided that the block was lost for good. Giving the point up is of use only if an owner can send another.

**Fix.** After those 25 s the standby also waits until its owner calls, for a stream or for a tail (`agent/host/last_points.rs`). Until then each read fails with an error that says so.
If the sector stays bad and the owner stays dead, `standby remove` gives the point up, and the image can be recovered as an unfinished one.

**Test.** `standbys/long_read_errors_cost_the_last_point.py`, also with `back` and `removed`.

**Cost.** A standby with a real bad sector starts over one reconnection later.

**A wrong first try.** A standby that was being opened waited for its owner too. Independent testing of the fix showed a deadlock after a power failure of both hosts: the sound owner's roll call waited for that standby.
So the timer decided again for such a copy, and a restart during the errors still cost the point. `ownership/standbys_bad_sector_keeps_a_sound_owner_down.py` is the test.

**The second fix.** After the 25 s such a standby is opened without its log, and keeps that. It answers roll calls with the point in its `state`, fails every read, and tries again every five seconds.
Its VM's common point now waits for the owner too, unless the standby is being promoted. The story's `restarted` and `a_standby_that_must_keep_what_it_cannot_read_is_opened_without_it` are the tests.

**Why the 25 s stay.** Deleting them, and leaving such a standby closed until the controller replaces it, was considered and not built. A cluster of two hosts has no place for a replacement, so one bad sector would leave
a disk unprotected until an operator came. And one unreadable block under a pin would hold up a failover for good. The time now only delays what the owner's call, a promotion or an operator has allowed.

**What remains.** The timer decides for a copy that is no standby any more. That includes a promoted one, whose guest would otherwise wait for good to overwrite a block that its VM's common point needs.
