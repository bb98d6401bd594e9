# A snapshot was sent without its damaged block, and the copy that had it was deleted

Date: 2027-01-10. Status: fixed. Found by a model, testing the core.

**How it showed.** A bit flipped in an owner's layer, and the standby's host was evacuated. The new standby got the snapshot with marks in that block, and the old one, whose snapshot was whole, was deleted. No alert fired.
A snapshot that was known to have lost a block also lost its alert when its disk moved.

**Cause.** The sender passed marks on as data, and the receiver took whatever it had been sent for sound.

**Fix.** An owner that meets marks reports its snapshots as damaged, and asks the disk's other copies for those blocks (`agent/copy/backups/snapshot_transfer/lost_blocks.rs`). A copy lends a block that has the layer's checksum.
Where that is not known, it lends one only if it does not doubt the snapshot. While a standby that may have the block does not answer, the transfer fails and says why.
A receiver of marks doubts that snapshot durably, so it reports the damage once it is the owner. It does not ask for it again until its next start.

**Tests.** `new_standby_replaces_the_only_whole_snapshot.py` and `move_ends_the_alert_for_a_snapshots_lost_block.py`.

**Cost.** The request is new in protocol 13. Before `upgrade finish`, or while its standby is down, a disk with such a snapshot cannot give it to a third copy, and so cannot move there.

**What remains.** The owner's own layer stays damaged. A move back [now keeps](move-back-sends-every-snapshot-again.md) a former owner's layers.
