# A copy goes only while a sound one survives

Date: 2027-01-09. Status: in force.

## The problem

Fourteen stories of independent testing showed that one ordinary fault made Tidewater delete, overwrite or hand over the only good copy of a disk, or say something false about it.
The controller had six answers to "can the other copy be relied on?", and each caller chose one. Only one looked at the copy's error and its drive. Only two callers waited for a new report,
although a host counts as up for five seconds after its death. An owner's read errors were noted only by a verification, and a deleted image only every five seconds.

## The decision

`disks::soundness` answers yes, no or unknown for an owner or a replica. Its first call opens a *question*, and the leader puts that into the host's orders. The agent *examines* the copy:
it makes a small durable write to the drive, looks whether the image still has its name, and checks the reads that have failed. It then reports the question's timestamp together with the copy's fault.
A yes needs that report. A drive that hangs never answers, and after ten seconds the answer is no.

`revise_within` compares the record before and after every change (`disks/survivor.rs`), so a new decision is covered without knowing of the rule. While the answer is unknown, the update is *held back*:
the store drops it like one that has conflicted, and whoever made it decides again.

| what is given up | what must be sound | if it is not |
| --- | --- | --- |
| a stale copy that expires, gives way, is discarded, or is on a drive that is retired | the owner | refused |
| a seed, a prepared copy, a replacement that is dropped | the owner | the change is made, and the copy stays until it can expire |
| a standby that is removed, and any copy on a host that is removed | the owner | the change is made, and the copy is kept |
| a standby that is replaced | its replacement | refused, and a damaged replacement is seeded anew |
| a standby that is excused, or whose host is handed out | the owner | refused |
| a sound owner whose standby is promoted | the standby | refused |
| the source of a handoff | the destination, which looks at its own image in the cutover | refused, and a move to a deleted image fails |

Retiring a drive and handing a host out change no disk record, so those two call `rely_on` themselves. Deleting a disk and discarding a kept copy pass, because an operator has ordered just that loss.
Calling a host safe, or done, gives nothing up: its stale copies stay on its drives, and every live copy has left by one of the rows above.

## What else was considered

- **Each caller passes the time of its question.** That is what giving way and `standby remove` did. It needs a loop and a timer in every caller, which is how the six answers came about.
- **Unknown as an error.** A transaction for a VM's disks would stop at the first, so its questions would be asked one after another. And a caller that takes an error for final, such as a failover, would fail.
- **Any report from after the question.** That misses an image that was deleted two seconds ago, and an idle drive that has hung. It is still all that an agent of version 10 can give.
- **Reading the whole image.** Only that finds a bad sector which nobody has touched. It would make a return cost as much as a copy, so such a sector still counts as sound. Scrubbing looks for those.

## Wrong guesses

A no was first taken from any report. But a replica is in doubt until it has heard its owner, so an owner's report from just before its handoff would have kept a needless copy. A no now waits for a new report too, unless the host is down.

Holding an update back was thought to be invisible. But the response to `evacuation cancel` shows its effect, so such a request now waits for the answers and acts once more.

A promotion to a standby with a flaw was first refused unless the owner was known to have one too. That refused the failover of a host which had died a moment ago. The owner is now asked as well.

## The cost

Each of these decisions takes one more round trip to the survivor's host, and one sync of a directory there. With a host that has just died it takes five seconds, and with a hung drive ten.
A promotion waits for its standby's examination unless the owner is already known to have a flaw. A cutover makes two calls of `stat` while the guest is paused.

While an owner has a flaw, a new replica is made beside a stale copy and not from it, which takes space and time. `--keep-standbys` does not hand out that disk's standby host.
A known difference is such a flaw, until it is repaired or its kept copy is discarded.
