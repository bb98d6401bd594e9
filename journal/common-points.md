# One instant for all of a VM's standbys

Date: 2027-01-05. Status: in force.

## The problem

Each standby committed its recovery points alone. A guest that wrote a counter to one disk, flushed, and then wrote it to a second left its two standbys at different counts in 2 of 5 link
cuts. The standbys must have an instant in common through catch-ups, power cuts and moves, and the guest must not pause for it.

## Taking the instant

The options were compared by reasoning, and only the last in each table was built.

| option | verdict |
| --- | --- |
| Close all gates for a moment | It is a pause, and with a sync standby it lasts for a round trip. |
| One pipeline for all of a VM's disks | One slow drive would hold up every disk, and each move would have to split the pipeline. |
| Seal every disk's batch at once | A batch cannot always be sealed: a write may be half staged, or its next staging file in use. |
| **Count each disk's writes under all the pipelines' locks** | Chosen. The locks are never held over I/O, and a write takes no new lock. The cut may fall inside a batch, so it is a mark on the stream and not a recovery point. |

## Keeping it

| option | verdict |
| --- | --- |
| Commit recovery points on all standbys together | A sync standby's flush would wait for its siblings. One disk's catch-up would stop the others' protection. |
| Never fold past the common point | The journal grows with every write while a sibling is away, and a restart, a spill, a verification and a promotion all need the newest point in the image. |
| Always save old blocks before folding | Every block costs a read and a second write, for good. [Catch-up](catch-up.md) found that to be about all that a drive can do at 75,000 writes a second. |
| **Stop folding at the common point, and save old blocks only when something must go past it** | Chosen. The usual case copies nothing more, and every existing path stays as it was, apart from one call before the image changes. |

There is no record of which cut is committed. Each standby lists its pins, and the common point is the newest cut in all the lists. A record would have been one more file that can be
rolled back alone. Reading is safe whatever has happened to the lists: a reader gets the same random id from every standby, or nothing.

## Measured

These are single runs of 15 s with a debug build, on a machine that was overloaded with builds. One disk of 512 MiB took 5,000 random writes of 4 KiB a second over NBD, and a second disk 100.
The standbys were asynchronous. Nothing was measured at 75,000 writes a second. The guest kept its rate in each run.

| standbys | lag shown, median (most) | written by the standbys' host, over the guest's bytes | read by it |
| --- | --- | --- | --- |
| added one by one | 0.25 s (0.50 s) | 2.03 | 0 |
| protected as a unit | 0.28 s (0.55 s) | 2.10 | 0 |

## Checked

| check | extent | result |
| --- | --- | --- |
| the model, with the rules that ship | two disks and five cuts, and three disks and three cuts: 158,000 states | no flaw; it catches a standby that commits alone, and two advances at once |
| the simulation | 12,000 histories, with 57,609 images of whole VMs compared sector by sector | no flaw since the two below |
| `torture --mix vms`, on a debug build | 2,637 different images of 12 VMs, amid 1,146 faults and 1,319 moves; 979 were taken during a fault | passed, with the seed that had found the flaw below |
| five mutants | `point-committed-alone`, `write-merged-across-cut` and `undo-*` in the simulation, and `own-point-exported` under torture | all caught |

A sixth mutant, which marks a cut although copied blocks may hold later writes, was not caught and was dropped. The planner also drops every cut during a catch-up, which hides that flaw.
Torture does not destroy or roll back storage under VMs, and promotes none of their standbys. The simulation does all three, but without the agent and the controller.

## What was left out

- **A common point across promotions.** (This was [built later](bugs/history-4-move-to-standbys-destroys-common-point.md).) The former owners' images become the standbys, each at its own handoff. Keeping a pin on an owner would put the saving of old blocks into the
  guest's path. So the VM is shown as `seeding` for that moment, and evacuations copy such a VM instead of promoting it.
- **`vm recover` without loss from sync standbys.** Their newest points fit together only if none has been dropped or rebooted, which is what a promotion already checks.

## What went wrong

- **A pin named a journal segment that was still empty.** A restart does not find such a segment, and so dropped the pin. Seed 37 of the simulation showed it.
- **The first fix served wrong bytes.** It noted such a mark in the previous segment, which had been folded already, so folding went past the mark without seeing it. Seed 782 showed it.
  The rule is that whoever folds a write must first see every mark before it, and all segments now share one list of marks.
- **One standby moved to a new host alone.** Torture showed it after 2,500 images. While the standbys were being moved, three of four disks were rebuilt, which discards a replacement.
  A full file system then cost the old host its common point, so the fourth replacement seemed to have nothing to lose. The rule was missing that standbys which are together are never parted
  while their host is up. A disk that has lost its replacement now gets another.
- **Standbys that had a common point were shown as `seeding`, once with a lag of 5 s when the true lag was 19 s.** The outside checker showed it. A host that has just started lists its
  copies before it has opened them, and the controller read the empty field as "no common point". It then showed the time since the leader's election, as it does for a first seeding.
  The missing rule was that what has not been reported is unknown. "No common point" and "first seeding" now each need evidence. Replacements also took over on the owner's word, before
  their own host had reported the point. Letting the newer of the two reports decide would have needed more state, so the change-over now waits for both, which costs one report.
- **A cut from before a disk grew was shown with the new size.** Seed 67730 of the simulation showed it. Growth usually leaves new blocks to copy, and that drops any cut that is waiting.
  A disk that grew within its last block left none. Growth now drops the waiting cuts itself.
- **The model's first property was too strong.** It said that the newest cut in all the lists never goes back. A standby can pin a cut just as another releases it, so that it is in all the
  lists for a moment. Readers and the owner learn of a common point only under the group's lock, and the property now speaks of those.
