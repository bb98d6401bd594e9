# A mix of faults in which rollbacks are common

Date: 2027-01-05. Status: in force.

## The problem

Torture had found nothing in 5,127 faults at commit 94616d9, yet scripts then showed several ways in which that commit served old data after one
fault. Torture could not make those faults. Every node had a device of its own, so an agent never went back together with the registry. No disk was
imported, no etcd member ever lost its files, and only agents' file systems were filled. It also ignored how long guests waited.

## Staying inside the promises

The promises leave out a rollback of writes that no other device holds. When a machine goes back with the only controller, that describes the
latest writes of every disk on it that has no replica.

| option | for | against |
| --- | --- | --- |
| The checker works out which writes had no other holder, and excuses those | Needs no steering | A mistake in it hides a loss |
| Delete such disks before the rollback | Simple | The rollback then hits only disks that happened to have a standby |
| Keep their guests idle, as the usual mix does | Already built | A snapshot could be only seconds old |
| **Give each such disk a standby after the snapshot** | The checker excuses nothing, and the snapshot can be several rounds old | It takes 4 s or more, and the round is called off if it fails |

The last was chosen. It also makes the hardest case common, in which the snapshot knows nothing of the one replica that could contradict it.

A disk with an asynchronous standby can still end up with no copy that has every flushed write. It must then wait, and an operator's choice loses
writes by design. Modelling that loss would have put a second kind of "flushed" into every check. So the disk's history ends just before the operator's
command, and afterwards the rig checks only that the disk serves, and that a chosen standby is a consistent point.

## An operator who follows the alerts

The rig used to decide by itself when `disk force-start` was safe, from the disk's history, and twice that rule had to be changed after a failed
run. A real operator has no such history. The rig now gives only the command that the alert names, so an alert that gives dangerous advice shows as a lost write.

## A bound on a guest's wait

The promises say that a guest never hangs on a move's destination, and give no figure. The product's own timeouts are a few seconds, and the machines that run
torture are overloaded on purpose, so the bound is 10 s without any answer on a connection. That is too loose to notice a wait that grows from 1.5 s to 8 s. No
ordinary fault lasts longer than 10 s, so a new kind of round lets a replica hang for 13 s.

## How soon the old flaws are caught

Eight clusters ran commit 94616d9 with `--mix rollbacks --duration 180`, four on each registry, at a load average of about 100 on 32 cores. They made 352
faults, of which 29 were rollbacks. All eight failed.

| what was reported | after | clusters | seconds into the run |
| --- | --- | --- | --- |
| `LostWrite` | an import volume went back | 5 | 12, 99, 101, 104 and 139 |
| `Epoch` and `NoRecovery` | a machine went back or was emptied with the embedded registry | 3 | 70, 72 and 104 |
| `NoRecovery` | the embedded registry's file system was full | 1 | 35 |

The first cluster is in two rows. Three more clusters made only faults of etcd members, for 150 s. Each reported a completed move that became aborted, the first after 28 s. None
showed two writers, which needs a promotion in the few seconds that the majority forgets.

The weights of the rounds are a judgement. They keep about half of all rounds for rollbacks, since a storm makes several faults and a rollback makes one. Even so,
fewer than one fault in ten is a rollback, and about two in five are jumps of a clock.

When a majority of etcd has gone back, the third member's log contradicts it. The rig replaces that member without starting it, so what etcd does with such a member is not tested.

## Wrong guesses

- **That a disk is out of the way once its operator has given it up.** Its guests can take 20 s to hang up, and the next round's registry then could not find it.
- **That a new controller answers `disk list` at once.** It first waits about 5 s for the hosts to report, so reading a stopped store adds that much to each restore.
