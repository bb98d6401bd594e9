# An owner that was overtaken is not recovered from

Date: 2027-01-04. Status: in force.

## The problem

A torture run at f0e5f51 (TLS, seed 2806463777) reported `Diverged`, `RefusedWriteLanded` and
`InconsistentPoint` on one recovered disk. All three have one cause. Times are seconds into the run.

| Time | Event |
| --- | --- |
| 73.8 | The owner, cedar, is paused. |
| 75.4 | Its sync standby, ash, takes the disk at epoch 103. A guest flushes a write there at 75.9. |
| 77.9 | The registry is lost, and cedar resumes without having heard of the promotion. |
| 77.8 to 81.2 | Ash is cut off. The new registry names cedar, at epoch 102, so guests are routed there. |
| 78.0, 78.9 | Cedar puts writes in its image, and waits for its standby before it acknowledges them. |
| 81.6 | Ash reports and is adopted. Cedar becomes an ordinary stale copy, having acknowledged nothing. |
| 92.3 | `disk recover --from cedar` makes a disk with the write of 78.9, and without that of 75.9. |

The live disk lost nothing. A promotion discards the former owner, so such an image is normally never
offered. But only the registry knew that the copy had not handed over, and the registry was lost.

## Options

1. Close the gate when the standby's stream breaks. The first bad write came 40 ms after the resume,
   about when cedar saw the break, so this only narrows the window.
2. Write to the image only after the standby has answered. That puts the network and the local write
   in series for every write, to protect a copy that is normally deleted.
3. Have the restored registry discard the displaced owner. That deletes data on an inference, and
   depends on the order in which hosts report.
4. Have the copy note that it was overtaken, and refuse to recover from it. This was chosen. It costs
   one small synced file when such a copy becomes stale, and nothing in a write or a handoff.

A copy was overtaken if it becomes stale with its gate open and a sync standby engaged. A restarted copy
cannot tell, so it assumes the worst if it had replicas and the registry's generation has changed. That
also refuses a source that crashed in a clean handoff during the outage. Its image is still there to import.

A kept copy is exempt, because it may hold flushed writes that exist nowhere else. An overtaken owner
that is also kept can therefore still yield an inconsistent image. Reusing the image as a seed is safe
by reading: without a cutover there is no inherited checkpoint, so its blocks are compared.

The first guess was that the checker asked too much of a stale copy. It does not, and it is unchanged.

## The `NoRecovery` in the same run was the rig's

A fault emptied the only current copy of a disk, whose standby was asynchronous. The disk rightly stayed
down, and its operator waited for its guests to end before making the next. One guest was sending a batch
of 596 requests, with a timeout of 20 s. It began at 158 s, got 25 more requests out at 178 s, and gave
up at 260 s. The kernel reports a timed-out write that took some bytes as a success, and rustls hides the
errors of some writes, so the timeout began again several times. The rig's socket now fails every write
after one has waited for the whole timeout. No limit, workload or check has changed.
