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
4. Have the copy note that it was overtaken, and refuse to recover from it. This was the first fix. It
   needed another synced write, and a guess by a copy that had restarted. It was dropped by mistake when
   roll calls were introduced, and a review found that the bug was back.
5. Have the controller refuse, from what is stored already. This was chosen. It costs one flag in the
   record, and no write on any host.

An owner notes its sync standby, and the epoch, before that standby can fail over. So a former owner
may have been overtaken only if that note names the last epoch that it won. `disk recover` refuses such a
copy, unless the record itself retired it by a handoff or a rebuild (`Retired::stopped_first`). A failover
discards the former owner, so the rule matters only after the registry has forgotten something.

The rule also refuses the source of a clean move that the registry has forgotten, if the disk had a sync
standby. Its image is still there to import. A quarantined owner is not refused, because it stopped
serving when it was rolled back.

A kept copy is exempt, because it may hold flushed writes that exist nowhere else. An overtaken owner
that is also kept can therefore still yield an inconsistent image, and the command [says so](#a-kept-copy-must-come-with-a-warning). Reusing the image as a seed is safe
by reading: without a cutover there is no inherited checkpoint, so its blocks are compared.

The first guess was that the checker asked too much of a stale copy. It does not, and it is unchanged.

## A kept copy must come with a warning

On 2027-01-05 a torture run in the rollbacks mix (seed 1726250620) met that exemption, and reported `RefusedWriteLanded` and
`InconsistentPoint`. A sync standby took the disk at 9 s, and etcd lost that commit. The former owner put unacknowledged writes in its image
at 13.6 s, and a roll call kept it at 19 s. At 109 s `disk recover --from` made a disk of it, and gave no hint that it might be no point of
the disk. Nor did the copy's alert. The live disk lost nothing.

The missing rule is that **`disk recover` yields a point of the disk, or refuses, or says that the image may not be one.** Refusing a kept
copy would break the command that its alert recommends, for what may be the only copy of some flushed writes. So one function now decides
whether a copy may have been overtaken. Such a copy is refused unless it is kept, and otherwise the answer has `may_be_overtaken`.

The torture rig does not check such an image, just as it does not check one with `is_unfinished`. The excuse needs that flag, a stale copy
that was asked for by name, and a promotion or forced start at a time when that copy's host had the disk. At first any promotion in the disk's history
would do, and nearly every disk has one. The excuse is still a little wider than the fault, because the controller cannot
tell whether the copy really took a late write. Without the flag, the rig demands a point as before.

## The `NoRecovery` in the same run was the rig's

A fault emptied the only current copy of a disk, whose standby was asynchronous. The disk rightly stayed
down, and its operator waited for its guests to end before making the next. One guest was sending a batch
of 596 requests, with a timeout of 20 s. It began at 158 s, got 25 more requests out at 178 s, and gave
up at 260 s. The kernel reports a timed-out write that took some bytes as a success, and rustls hides the
errors of some writes, so the timeout began again several times. The rig's socket now fails every write
after one has waited for the whole timeout. No limit, workload or check has changed.
