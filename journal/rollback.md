# Whatever has rebooted is in doubt

Date: 2027-01-05. Status: in force.

## The problem

At 94616d9, some 3,500 lines in 31 files looked for evidence that the registry or a copy had been rolled back. They had six ways to detect a
restore and 15 repairs, and each was right for the case that it was written for. Nine more ways to get two writers or old data were then
found, and two of them needed a single fault. All had one cause. The system went on when it found no evidence, and evidence can always
arrive too late, because from the inside a rollback looks exactly like a reboot.

## The decision

Nothing looks for evidence any more. A copy or a registry that has rebooted is in doubt until those who could contradict it have answered,
one pure function settles each disk from all the answers, and only an operator ends a wait. `ownership/src/roll_call` states the four rules,
and [docs/reboots.md](../docs/reboots.md) says which faults they cover. [The model](roll-call-model.md) fails with any rule taken out.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who holds the roll call? | The leading controller does, from the hosts' ordinary reports. | Each owner could ask its replicas, as it used to. But it cannot ask a host that it has forgotten, and there would be two sets of rules, one for owners and one for the registry. |
| When is the embedded registry cold? | Whenever its controller starts. | A mark of a clean shutdown is in every snapshot that was taken while the controller was stopped. [registry-runs](registry-runs.md) has the rule for etcd. |
| What do agents see of an unsettled record? | Nothing. | Showing it with a flag would need a check in every reader. A record that is withheld cannot make anybody delete a copy. |
| What if no owner is confirmed? | The record becomes provisional, so that an operator can promote or delete, while the roll call stays open. | Leaving it unsettled would block the very commands that a lost owner calls for. |
| What stops one host from claiming another's disk? | Each grant of an epoch carries a proof, which is keyed with a secret in the registry. | Asking an operator about every claim would make each restore manual. |
| How is a copy with skipped writes recognized later? | The record and the owner store the *gaps* of positions that an operator or a roll call has skipped. | A list of the waived copies misses those that the registry had forgotten. |
| How long does a waiver last? | It is stored, and ends when its host is heard. | A waiver in the leader's memory would have to be given again after each election. |
| Which epoch follows a waiver after a cold start? | It is at least 1,000 higher, and at least the number of the generation. | The next epoch may have been won by the silent host. |

## Waiting less

These shortcuts are sound, and the model checks them.

- After a cold start, an owner that has not rebooted is confirmed as soon as its possible successors have answered. Most disks have none.
- A replica is a possible successor only while its owner has closed its gate for a handoff, or has had it marked as in sync in this epoch.
  That [proved wrong](bugs/a-restore-revived-a-replaced-owner.md) for an owner that is not serving, which now waits for every replica.
- A replica that a newer record has dropped is not waited for.

## What a replica can contradict

A replica contradicts its owner only by a position. So every write that it holds must come with one, and a flush must raise the position.

A standby's recovery points carry theirs. A move's destination first knew only the position of its last checkpoint, which is up to a second
old. It could hold a flushed write and still be overwritten by a reverted owner (4 runs of 4). The owner now announces its position before the data,
and the destination writes that beside its state with no sync. The note is then as durable as the data that it describes.

A power cut accuses nobody. A batch's number is durable in the owner's intent log before the batch is sent, so an owner that has lost unflushed
data still restarts at or above every replica.

A snapshot of the owner's device from between a write and its flush holds the write's number without its data. So a flush must move the position too.

| option | what it costs |
| --- | --- |
| Store a number at each flush | A second sync in every flush. |
| Commit an empty batch 5 ms after each flush | The guest does not wait for it, but the device still gets a second sync for each flush of a guest that pauses. |
| **Raise the position before the next report** | At most three small syncs for each report, of which there are one to four a second, however often the guest flushes. A flush sets one flag. |

With no peer, the stored sequence rises by one. With peers, empty batches go through the intent log, so that a standby's point and
a destination's checkpoint carry the new position too. They are added from inside the gate, because a handoff relies on the sequence
standing still once the gate has drained.

With a sync standby, such a batch follows each flush at once. With other replicas, the last second or so of flushes is not covered.

## What it cost

| on one machine with 32 cores: 2,000 agents and 40,000 disks | at first, at about 51a7eeb | 51a7eeb again | with claims sent together |
| --- | --- | --- | --- |
| every agent is restarted, and every disk serves | 16.0, 19.5 and 17.7 s (16.3, 17.3 and 15.8 s at 94616d9) | 18.1, 17.4 and 17.5 s | 6.4, 7.3 and 6.4 s |
| the power fails everywhere, and every host returns; the target is 30 s | **38.2, 34.0 and 40.2 s** | **43.0, 30.4 and 31.5 s** | 19.7, 20.5 and 20.8 s |
| 20 hosts stay down; from one `host waive --silent` until the other hosts' disks serve | 21.3, 24.4 and 27.9 s | 27.0, 25.6 and 28.8 s | 13.2, 10.5 and 9.8 s |

Doubt is simulated in these runs by touching the copies' identity files on tmpfs. No machine boots, and syncs cost nothing.

The roll call did not cause the misses by itself. The first disk served after about 13 s, and the owners' 40,000 claims then took 16 to 28 s,
at one transaction each. An agent now sends its waiting claims in one request (`agent/context/cas_queue.rs`), and they take about 6 s. Each claim is
still decided alone, by the same rules, and no wait was shortened. [docs/scale.md](../docs/scale.md) has the time of each step.

The last column also includes settling the disks in the order of their owners' hosts. With only that change, 500 hosts still made no more than about 3,000 claims a
second. The controller could have gathered the claims of many hosts instead. That needs no new call, but each claim would still have cost a request,
new orders and a report, and one host's conflicts would have delayed other hosts.

The product was meant to shrink, and it grew instead. Without its tests it had 56,891 lines at 94616d9, and about 59,300 once all three
causes and the findings of the reviews had been dealt with.

## Wrong guesses

- I wrote `settle` in one go, it passed every script for the nine defects, and I thought it nearly right. The model then corrected it 13 times.
- A review by reading found more, all outside what the model covers:
  - A deleted disk that came back with its machine was served under the name that a newer disk had taken. Unknown disks are now recorded before
    any record is settled, and the newer disk gets the name.
  - A controller that survived a rollback threw away its high-water marks when it reloaded the registry.
  - An agent made an empty replica under a provisional record, and that replica then answered in place of the lost one.
  - A host with no proof could take a lost owner's disk without a full roll call, and a standby could change the size of its owner's record.
- Torture found no lost write, but wrong answers. A move vanished at a cold start with no rollback at all, because a provisional record dropped
  every move. An epoch that a destination had won without knowing it was given out again.
- Two tests were changed to fit the new design when they should have failed it. One made the destination store a checkpoint first, and the other
  raised the revision that a host had seen. An independent review of the changed tests restored both, and the product was fixed.
- One empty batch after a flush seemed enough. A write that was refused for lack of space had still reached the stage, and recovery from a
  snapshot gave it the very number of the empty batch. The position now rises by two.

## What is left

A registry that goes back to before a host joined cannot wait for that host by name. It gives such hosts five seconds. Closing that gap needs a
list of hosts that cannot be rolled back with the registry, such as one that every agent stores, and it was not built.
