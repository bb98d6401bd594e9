# A failed sync loses writes when the copy is reopened

Date: 2027-01-04, extended on 2027-01-05. Status: in force.

Torture reported `Diverged` with seed 271302685. The owner's device failed writes from 88.66 s to 90.51 s. A write at 90.21 s,
which no flush had covered, was read back at 91.48 s. At 91.67 s the agent reopened the copy because a sync had failed,
claimed a new epoch with `lost_writes`, and dropped its guests. The write was gone at 91.75 s. No flushed write was lost, and the
guests were told. But promise 1 names only power loss as a cause for losing an unflushed write, so this goes beyond its wording.
The checker assumed that it happens while the device fails, but the page cache shows the write until the copy is reopened.

The checker now lets such a write vanish later, if syncs failed while it was unflushed, it was seen before any later flush
succeeded, and its connection ended before the read that missed it was answered. Lengthening the fault by a fixed time was
rejected, because that would excuse every write in that time, and the delay has no fixed bound.

That rule was too loose, because it asked only about the connection that had sent the write. Another connection could read the write, flush
with success, and then read older data. Every connection that read the write must now have ended first too. A guest that is idle notices a dropped
connection late, so a connection counts as ended if no request that it sent after the loss was seen has succeeded. A reader's successful flush now makes the loss
a `HiddenLoss` after a power cut as well.

The agent reopens a copy when it reconciles a disk. Here that came just as a controller returned from an outage, so the
outage may have delayed the reopening. That was not investigated.

## Old data before a handoff

Added on 2027-01-05. Promise 1 now says that a connection which wrote or read lost data is dropped before any of its flushes succeeds.
We read the product against that, and found one gap. When a write-back fails, the kernel may drop the page, and a guest then reads old
data. Every later flush fails on that copy. But a replica has the write from the owner's memory, so after a handoff the guest's flush
succeeded, and nothing told it that it had been misled. A test showed this at its first run.

Refusing the handoff would not cover a failover. So on a disk with a replica, each read now ends by asking the kernel whether a write-back
has failed, and fails if one has. That costs one system call for each read, which we did not measure. A disk without a replica needs no
check, because the same question is asked after each read for a later move.
