# A restore revived the owner that a forced start had replaced

Date: 2027-01-09. Status: fixed. Found by independent testing of the operator's tools.

An operator started a disk from its asynchronous standby while the owner's agent was down. The registry was then restored from before that, and the new owner was late to report.
The roll call confirmed the old owner at once. It served old data and confirmed writes, beside the true owner.

An owner that has not rebooted waited only for the replicas that could have taken the disk by a handoff or a failover. A forced start can give it to any replica.
The model had missed that, because it excused two writers for good after any forced start.

| option | verdict |
| --- | --- |
| Ask every replica only after `registry restore` | A store that is put back from a snapshot forgets the same. |
| Ask only standbys | A move's destination stays a candidate after its handoff was given up, and the source keeps no trace of that. |
| Ask every replica at every cold start | No wait closes an open gate. It would only block every command on a disk whose standby's host is down when the controller restarts. |
| **Ask every noted replica unless the owner is serving** | Chosen, in `may_have_successor`. It does not matter why the disk had waited, so a start after `host remove` is covered too. |

It costs a wait, which `host waive` ends, if a replica's host is down while the owner's agent and the registry restart together. A replica whose host answers that it is gone needs no operator, as before.

An old owner that was only cut off, and has served ever since the forced start, can still be confirmed until the true owner reports. It was a second writer before the restore too.

The model's new promise is `STAYS_REPLACED`. A search with three faults broke it in ten steps before the fix, and passed after it. That takes minutes, so
`roll_call_model/forgotten_starts.rs` has the two histories and random walks in its place.
`a_killed_owner_waits_for_its_async_standby_only_if_the_controller_has_restarted` replaces a test which demanded that such an owner serve at once. Neither the registry nor the owner can tell its history from this one.

Three more tests had such an owner in their set-up. Two of lost fences now give the waiver that the alert names. The test of a move's count lets the roll call hear the destination, and kills that again before the source starts. Their assertions are the same.
