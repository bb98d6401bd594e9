# Stale copies give way, and only the leader says so

Date: 2027-01-08.

## The problem

A move leaves its old copy for a day. A roll of 24 hosts stopped after 4 because of those, and a guest got ENOSPC beside one that took half of its drive. But a stale copy may be the best that is left of a disk whose owner is lost or damaged.

## Who decides

| option | verdict |
| --- | --- |
| The agent deletes a stale copy when a write finds no room. | It is instant, but a host that is cut off cannot know that the owner has died. |
| The orders grant leave to delete, for some seconds. | The leave is a lease, and deleting data would then depend on a clock. |
| The agent reports what it lacks, the leader discards, and the write waits. | Chosen. A discard is the compare-and-swap that it always was. |

The first two were not built. An outdated leader's discard conflicts with any later change of the record, and a restored record is not changed before a roll call. The copy's host still spares a copy that holds more than the record knows of.

A host counts as up for 5 s after its death. So a copy gives way to a guest only if its owner has reported since the shortage was first seen. An incoming copy goes by a report of the last 3 s, because a rollout would otherwise wait up to a second for each move.
An owner can always die just after a discard. The disk then has what it would have had a day later.

## How much, and which

Nothing gives way merely because a drive is full: somebody must want the space. Copies are ranked by what is lost with them, and taken in that order until there is enough. Those that a later, larger one has made needless are then spared.
The leader waits while a report shows a deletion under way, or it would pay twice for one shortage.

An agent asks once a growing owner or standby has less than twice the headroom left, so an ordinary guest never waits. A guest that filled a drive of 74 MiB at full speed waited 555, 570 and 739 ms, most of it for the idle owner's next report.

## What failed

- The first version stopped waiting as soon as the copy's directory was gone. The space was not free yet, and the guest got ENOSPC at once. The acceptance test had missed that, and a script on tmpfs found it.
- An idle connection to the old owner's plain export keeps the deleted image open, and so keeps its space. The agent now truncates an image once it has deleted it.
- On links of 1 Gb/s a stream can reach the headroom before the discard has been carried out. It then fails, and is opened again. The logs of a roll with 62 discards had 15 such lines.
