# An edit of an imported file does not reach its standby

Date: 2027-01-05. Finding: review 142. Status: open.

Found by the fixer of durability 1, while trying the same edit on a disk with a standby.

## How it showed

Another program wrote to an imported file while its agent was down. Either the agent had been killed, or a power cut then undid the file's times. The owner served the edit, the standby was
shown as current without it, and a promotion changed the disk back. No write of the guest's was lost.

## Cause

Only the time of the last write shows such an edit, unless it overwrites one of [the samples](bug-history-3-overwritten-image-is-served.md). In both cases the copy's files, and all that the
file system says about the image, are what they could be had nobody written to it. So the backlog is trusted.

## What a fix would take

Only reading the whole file can tell the two cases apart. Every imported disk would have to lose its backlogs at every reboot, and at every crash of its agent. Its moves and standbys would then be
compared by hash each time, and its next backup would be a full one, although the documents promise that the record of changes survives those events. A comparison in the background that keeps the
backlogs would only shorten the time in which a promotion is wrong. Neither has been tried.
