# Lost racks, and losses that an operator accepts

Date: 2027-01-10.

## The problem

A rack took a failover and a removal for each host. A disk with an asynchronous standby came back only as a new disk, with another serial and none of its settings, and `status` counted no disk as down.

## What was chosen

**A rack's failover was one order for each host, sent at once by the command,** until that [tore VMs](one-decision.md). One stored order for a rack would need its own stages, and a large rack's entries do not fit one transaction. A guest on one dead host whose disk is on another makes its
host's failover look blocked for a moment, so the command gives up only if all are blocked in two rounds.

**An accepted loss is a forced start.** The other way was to let an asynchronous standby run the protocol of a sync one. Its fence would stop nothing there, because the owner does not wait for it, and the record would claim that no write was lost.
A forced start already keeps the old copy, lists the gap and outdates the guests. `start_from_standby` only drops the condition that the disk waits. The model of roll calls takes that step at any moment at which the owner is silent, also while it serves.

If one disk of a VM needs the loss, all start that way in one transaction. That keeps the rule of all or none without a new stage, and costs a kept copy for each sync disk of such a VM.

**The loss is the whole lag, which grows.** My first build ended the loss 5 s after the host's last report, so that a dry run's figure would stay the same and `--accept-loss 30s` would still work an hour later. A review broke that with the commonest
lost rack, a dead switch. Its guests flush writes for ten more minutes until the operator powers them off, and the dry run said 6 s. What does stay the same is the standby's recovery point, so that is shown too.

**The standby must say that its stream is silent.** Otherwise a host that had lost only its way to the controllers would be overruled while its guests ran.

## What is not covered

An owner that is cut off from both goes on acknowledging writes, and nothing can bound those. They stay in its kept copy.

## A protected VM

This was built in d97ce554, and taken out again, because a round of fixes adds no features. Such a VM is refused, and `vm recover` does the job.

Each of its asynchronous standbys would start from its own newest point, and those do not fit together. So such a VM was refused at first. The options were compared by reasoning, and only the last was built.

| option | verdict |
| --- | --- |
| Turn the pinned cut into a snapshot, and have the start order a revert to it | This was my first design. A revert is safe because the owner stores it before it begins, and here the owner is dead. If the registry is then restored and the old owner returns, the standby keeps an order that nothing outranks, and carries it out at its next promotion. |
| Take the standbys back first, and then start them as usual | The old owner may return in between, and the disks have then given nothing up. The standbys would have to be fenced by a stage of their own. |
| **Name the standbys as owners, and let none claim its disk until all have gone back** | Chosen. It adds one field to the record, and none to a copy's files. |

A standby stages the cut's old blocks as it would a catch-up, and seals them as one recovery point. So it is never half done, and needs no record of its progress. It forgets its checkpoint first, so an old owner that returns compares it.
It keeps its position, since a lower one would look like a rollback. A standby that is in sync never goes back, because a restored registry could then promote it as if it had every write.

`ownership/tests/rewind_model.rs` runs the real record and roll call for two disks, with two restores and the old host's return. It shows that three rules are needed:

1. The disks are released together. Otherwise a restore leaves one served from the cut, and the other from its old owner.
2. That is not enough, since the claims are separate. So each standby first notes the start, and a roll call that finds such a note waits for an operator. The same tear is still possible for a VM that is not protected, which was never promised one instant.
3. A standby keeps its pin until it has won its disk, because a restored registry may ask it to go back again.

A second reader then broke it, by following the alert. With one disk served from the cut, the others' alerts still named the old owner's newer copies, and that start was accepted.
The alert now names the standby beside the served disk, and the other start is refused without `--own-point`. The model could not show that, since nobody forces a start in it.

**What remains.** If a standby loses its pin after the start, its whole VM waits, and says so. `disk force-start --own-point` then takes that disk as it is. That can also follow if the old owner streams again in the moment before the standby hears of the start.
The work is that of a catch-up of all that was written since the common point, and has not been timed.
