# The waits that prevent a loss

P21, P43, P78, P79 and P81 each say that something does not wait, and in some cases it does. A wait may stay only if some history would lose data without it. Here O is the owner, S its standby, and D a move's destination.

## Waits with such a history

**1. A rebooted owner waits for its asynchronous standby's host (P43).** O's machine is snapshotted. The guest writes and flushes W, which reaches S. O is put back to the snapshot, which it cannot tell from a reboot, while S is cut off and the leader has changed.
Without the wait, O serves the block from before W, and the guest builds on that. The disk then lacks a flushed write that a copy had.

**2. A restarted agent waits for a controller (P81).** O's agent is down, and the operator forces the disk to start on S, where a guest flushes W. The controllers go down, and O's agent starts.
Its files say that it is the owner. Without the wait it serves data without W, and confirms writes that S never gets.
This history needs a replica. For a disk that has never had one, it is a fence that O has missed: the attachment was given to another host, and the fenced guest would write.

**3. A source that has sent its cutover waits for a controller (P81).** D wins the epoch, and its answer is lost as the controllers go down. To O this is the same as if D had died before it asked.
If O opened its gate, both would confirm flushed writes, and those on O would be lost.

**4. A guest whose sync standby is silent waits for a controller (P81).** O is cut off from S and from the controllers, which to O is the same as if they were all down. The record lists S as in sync, so the disk fails over to S.
Any write that O had confirmed alone would be missing there.

**5. A cold start waits for an operator if a possible successor has lost its storage (P79).** The disk fails over from O to its sync standby S, and a guest flushes W there. S hands the disk on, or keeps it.
Then S is erased and the registry goes back to before the failover. O returns, and every surviving party says that O is the owner, as they would if S had only been erased.
Without the wait O serves data without W, and nobody is told.

**6. A limping sync standby is not listed as in sync until it has caught up (P78).** O has confirmed W alone. If S were listed before it had W, and O died, the failover would lose W.
The 10 to 20 s before the catch-up prevent no loss. They keep a guest from being stalled again and again, and the standby is sent its writes meanwhile.

**7. A move does not give up while its owner is in doubt (P21).** D has W, and O has been put back to before W. Giving up would drop D, and O would then be approved with no replica left to contradict it.

## Waits without one

- **A promotion slows a guest that outruns the link (P43).** That is the throttle of every move, without which it would never end. It lasts only while an operator's move to the standby does.
- **An asynchronous standby costs a guest some of its rate (P43).** That is the owner's own log, and no wait for the standby.
- **A move that waits for room, or whose source's drive hangs, does not give up (P21).** Its peer answers, and `--give-up` counts only time without the peer. Failing it would lose nothing, because a destination is kept while its owner is not sound. It would only discard what was copied. `move_stuck` or `drive_unavailable` fires meanwhile.

## A second reading

A reader who had not written these found that 1, 3, 4 and 6 hold, and so does 2 for a disk with a replica. The rest is not shown to prevent a loss, and the promises' words are unchanged.

- **2, for a disk that never had a replica.** A fence that the owner has missed was never confirmed, so no other guest can have written.
- **5** prevents a silent wrong answer, and no loss. If S has kept the disk, W is gone either way.
- **7** holds only if a roll call ignores a kept copy, because a destination is kept while its owner is in doubt.
