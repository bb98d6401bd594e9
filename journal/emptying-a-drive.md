# A copy changes drives inside its agent

Date: 2027-01-08.

## The problem

A failing drive could not be emptied onto its host's others. Two live copies of a disk may not share a host, and the documented detour over another host ended on the drive that it had left.

## The options

| option | verdict |
| --- | --- |
| Let a move's destination be on the owner's host. | It reuses the handoff. But exports, roll calls, seeds, kept copies and both models find a disk's copy by its host, and each would have to learn of drives. |
| Move away and back, with the drive cordoned. | It needs no new code for data. It needs a second host with room, sends each byte twice, and migrates each VM twice. |
| Copy the image under the guest, close the copy, and open it on the other drive. | Chosen. The rounds of copying exist already for imported files. The record does not change, and the cluster sees one copy restart, which the models already cover. |

Only the last was built. A disk that fits on no other drive, or whose copying fails, takes an ordinary move instead.

## The switch

No rename spans two file systems, and either drive may be missing after a crash. The first idea was a note in the new directory, saying that it supersedes the old one. But if the new drive is missing and the index is lost, the old copy serves again,
and the note then deletes newer data when its drive returns. So the note has the opposite meaning: a marked directory has never been opened, and always loses to one that is not marked. Erasing the old identity commits.

The new files are vouched for only after that commit. A copy that is recovered from a crash in between is therefore in doubt, and has a roll call. The acceptance tests cut the power at four points of the switch, and take the old drive and the index away at one.

The state file must not be renamed into place, because its times would then look like those of a restored backup.

## The cost

A disk of 200 MiB moved between two tmpfs drives in 0.4 to 0.8 s, under a guest with about 190 writes a second. In eight runs of a debug build, on a machine with a load of 60, the guest's slowest write took 33 to 48 ms, and once 106 ms. It took 6 to 14 ms at rest.
That is longer than a handoff, because the owner must claim an epoch anew. The copy reads and writes 8 MiB in turn, one disk at a time, so it will not fill a fast drive. That was not measured.
