# A block that a replica cannot read counts as different

Date: 2027-01-04. Status: in force.

**The problem.** [Torture](torture-faults.md) found that ext4 keeps failing reads of blocks whose writes have failed, until they are
rewritten or the file system is mounted again. A move to a host with a stale copy starts from that copy's image and compares it by hash.
One unreadable block ended the stream, and every later stream ended at the same block. Replicas whose other files were affected could
not be opened at all.

| option | verdict |
| --- | --- |
| Read the whole stale image before using it | It reads up to 2 TB twice, and a block can still fail later, once it has left the cache. |
| Do not use a stale copy that closed uncleanly | The copy may have been opened again and closed cleanly since its writes failed. |
| Erase a replica that cannot be opened, and start over | Unsafe. A sync standby may hold flushed writes that its owner has lost, and a destination may have won the disk before its host has heard so. |
| Write the state file in whole blocks | Opening a copy must read that file anyway. |
| **Count a piece that fails with `EIO` as different** | Chosen. The owner sends up to 1 MiB again for each bad block, and nothing is overwritten that a mismatch would not overwrite. |

Other errors still end the stream, because they say nothing about the blocks. `disk verify` counts an unreadable piece as different, and
has it sent again.

**What was run.** The simulation's `a_move_onto_a_stale_image_rewrites_the_blocks_that_cannot_be_read` did not converge before the change.
The change was not tried on a real ext4 file system. That a rewrite cures such a block is torture's earlier observation.

**A miss.** The change did not work at first for a standby that had a recovery point. There a failed read counted as a failed step of the
stream, so every later frame was refused, and the blocks were not rewritten. A failed read of the image now leaves the staging area usable.
`a_verification_rewrites_a_block_that_the_standby_cannot_read` failed before that.

**What remains.** A copy whose state file or journal cannot be read stays down until the file system is mounted again, so recovery within
30 s does not hold for it. The [runbook](../docs/runbook.md#a-copy-whose-storage-fails) gives the cure.
