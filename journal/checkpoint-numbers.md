# A checkpoint's number is never used twice

Date: 2027-01-04. Status: in force.

**Problem.** A stream resumes if the peer's checkpoint number is at least the last one that the owner has settled, and it used to number
new checkpoints on from the peer's. Reading suggested that a rollback of the peer makes one number name two checkpoints. A story in the
simulation confirmed that, and that it corrupts the copy:

1. The peer saves checkpoint 6, and a snapshot of it is taken. The owner has not heard the reply.
2. The peer goes back to checkpoint 5. The stream resumes, and cuts another checkpoint 6 with more blocks in it, which is settled.
3. The peer is put back to the snapshot. Its number is 6, so the stream resumes, and those blocks are never sent.

The peer was then level, with eight sectors wrong. Random histories had missed this because they use each snapshot only once.

**Options.**

- Log each number before it is sent. That adds a sync for each checkpoint, of which there are up to 130 a second at 25 Gb/s.
- Give each checkpoint a random identifier. The owner would have to keep those it has cut but not settled, again durably, or compare the
  whole disk by hash after an ordinary crash.
- **Start each epoch's numbers at the epoch times 2^32, and remember the highest in memory.** Every restart and handoff begins a new epoch,
  so nothing has to be stored, and no format changes. In step 2 the new checkpoint is 7, so the snapshot is too old to resume from, and is
  compared by hash.

The last was built. It relies on epochs not being used twice, which a registry and an owner that are rolled back together can break.
