# Lost racks, and losses that an operator accepts

Date: 2027-01-10.

## The problem

A rack took a failover and a removal for each host. A disk with an asynchronous standby came back only as a new disk, with another serial and none of its settings, and `status` counted no disk as down.

## What was chosen

**A rack's failover is one order for each host, sent at once by the command.** One stored order for a rack would need its own stages, and a large rack's entries do not fit one transaction. A guest on one dead host whose disk is on another makes its
host's failover look blocked for a moment, so the command gives up only if all are blocked in two rounds.

**An accepted loss is a forced start.** The other way was to let an asynchronous standby run the protocol of a sync one. Its fence would stop nothing there, because the owner does not wait for it, and the record would claim that no write was lost.
A forced start already keeps the old copy, lists the gap and outdates the guests. `start_from_standby` only drops the condition that the disk waits. The model of roll calls takes that step at any moment at which the owner is silent, also while it serves.

If one disk of a VM needs the loss, all start that way in one transaction. That keeps the rule of all or none without a new stage, and costs a kept copy for each sync disk of such a VM.

**The loss is the whole lag, which grows.** My first build ended the loss 5 s after the host's last report, so that a dry run's figure would stay the same and `--accept-loss 30s` would still work an hour later. A review broke that with the commonest
lost rack, a dead switch. Its guests flush writes for ten more minutes until the operator powers them off, and the dry run said 6 s. What does stay the same is the standby's recovery point, so that is shown too.

**The standby must say that its stream is silent.** Otherwise a host that had lost only its way to the controllers would be overruled while its guests ran.

## What is not covered

An owner that is cut off from both goes on acknowledging writes, and nothing can bound those. They stay in its kept copy.

A protected VM whose standbys are asynchronous is refused. Each standby would start from its own newest point, and those do not fit together. Serving the common point under the old names needs a standby that can go back to a pin.
A revert could now do that. The standbys' host would turn the pinned cut into a snapshot, and one transaction would start every disk and order it back to that. It has not been built, because the model of reverts must first cover a registry that is restored in between.
