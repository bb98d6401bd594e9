# A stale copy expired with the only whole snapshot

Date: 2027-01-10. Found by a model, testing the fixes of damage. Status: fixed.

**How it showed.** A bit flipped in a snapshot on a disk's new owner. `snapshot_lost` fired, and the stale copy, whose snapshot was whole, still expired.

**Cause.** `may_hold_last_snapshot` counted any survivor that lists the snapshot.

**Fix.** A survivor that reports it as damaged counts only if the stale copy does too. The same function guards the replacement of standbys and the removal of hosts.

**Test and cost.** The story, with `kept`. Such a stale copy stays until the snapshot is deleted, or the copy is discarded.
