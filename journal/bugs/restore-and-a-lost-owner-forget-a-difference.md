# A restore and a lost owner made everybody forget a difference

Date: 2027-01-09. Status: fixed. Found by a review of the known issues.

**How it showed.** A standby was found to differ. The registry went back to an earlier time, and the owner's host died and was waived. `copy_differs` never fired again, and an operator who was offered that standby was not told.

**Cause.** The standby [stores its own difference](review-661-forgotten-difference-after-a-move.md), but spoke of it only once it had no role. While it had one, any record without the difference erased the note.

**Fix.** A record ends the note only if a record of the same generation of the registry has had the difference. Otherwise the replica reports it, also during a roll call, and the leader stores it again.
A failover is refused on that report alone. That gives the order between a report and a verification which [the first fix](mirror-10-difference-is-dropped.md) lacked, with no new file or message.

**Test.** `damage/restore_and_a_lost_owner_forget_a_difference.py`. Its `control` shows that a difference which has ended stays so.

**Cost.** If a replica's agent or the registry restarts between the verification that ends a difference and the replica's next orders, the difference comes back, and takes another verification.

**What remains.** A standby that is cut off from the controllers before it has heard of the difference has no note. The owner, the registry and that link must then all fail.
