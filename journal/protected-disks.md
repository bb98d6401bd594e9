# A protected disk leaves by way of its standby

Date: 2027-01-05. Status: in force.

## The problem

An evacuation sent every disk over the source's link, even if a current standby on another host already had all its bytes. A host whose eight
disks were all protected took as long to empty as one with no standbys. Meanwhile the links of the standbys' hosts were idle.

The evacuation must end with two copies of each such disk, in different racks, and neither on the source. Only one copy exists elsewhere at the start. So
one whole copy has to be made in any case, and the only question is which host sends it.

## The options

The figures in this table are calculated, for eight disks of equal size whose standbys are on eight hosts. Only the first two options were built.

| | copy from the source | **hand over to the standby** (kept) | fill the destination from the standby |
| --- | --- | --- | --- |
| bytes that the source sends | the whole disk | what the standby lacks | all that the guest writes during the fill |
| bytes that the standby's host sends | none | the whole disk, to the next standby | the whole disk, to the destination |
| least time, over the source's wire limit | 1 | 1/8 | 1/8, and then the source's difference |
| when the disk itself has left | at the end | at once | at the end |
| where the owner ends | on any host | on the standby's host | on any host |
| the standby meanwhile | is unchanged | is the source's old image | is unchanged |
| what is new | nothing | a rule in the planner, and a standby that keeps its point through a crash | a stream from a standby, and a destination with two senders |

The two ways of using the standby send the same disk over the same link, so filling is never the faster. It is also much the larger change:

- The standby has to keep taking the owner's writes while it sends. If it sent one frozen point, it would have to stage every write until the fill ended. One pass over
  2 TiB takes 704 s at 25 Gb/s, in which a guest at 300 MB/s dirties 201 GB. If it sent its changing image instead, the owner would have to work out what the destination lacks
  from two streams' checkpoints.
- Promise 3 would then depend on the standby's bytes and on that calculation, under crashes and rollbacks of three hosts. Handing over is a promotion, which
  the models, the simulation and the torture rig already checked.

Filling has one real advantage: the owner can go anywhere. That matters if the standby's host is cordoned, or is no good place for the VM. Such a disk is copied
from the source as before. We judged that case too rare to pay for a second kind of stream, and did not build it.

## What was built

**The planner chooses for each disk** (`controller/planner/standbys.rs`). Handing over is not always better. If eight standbys share one host, that host's link is as narrow as
the source's. So the planner adds up what each link still has to send, and gives each disk to the link that would finish it sooner. In that example it promotes four disks
and copies four. A VM's disks go together, to the host that has most of their standbys' data.

A standby is not used if it is seeding, lacks more than both 64 MiB and a quarter of the disk, has an error, or is known to differ. Nor is it used if the source's image could not take
its place, as with an imported file on another file system. A broken stream is no obstacle if the standby's agent has restarted since. At first it was, and a disk whose
standby had restarted a second before the order was copied whole.

**The disk stays protected.** At the handoff the source's image equals the disk, so it becomes the standby with no copying. The evacuation then replaces that standby as it
replaces any other on its hosts, and drops it only once the replacement has caught up.

A promotion used to lose the former owner's recovery point if that host crashed between giving up its copy and making the standby. That is tolerable for a rare command,
but not for every protected disk of an evacuation. The host now first stores a *succession* file, from which it finishes the change after a crash
(`volume/volume/succession.rs`).

**The evacuation does not wait for periodic reports.** The owner reports as soon as a replacement has caught up, and that report starts a round of planning.

## What it costs

- Until the replacement has caught up, the new owner sends each write to two standbys.
- A guest that has not migrated yet sends its requests over the network from the handoff on, which is now at the start of the evacuation.
- A sync standby is listed as in sync again only a moment after it has been replaced. In that moment a dead owner's disk cannot be promoted.
- A prepared evacuation copies protected disks like any others. It hands one over to its standby only if that is sooner when the evacuation is started.

## How it is checked

`lab/acceptance/tests/acceptance/protected_disks.rs` crashes either host at each step, and watches that the disk is never shown without a recovery point. The simulation cuts the power
while the standby is being made. The benchmark's workload `protected.json` runs until every disk is protected again.
