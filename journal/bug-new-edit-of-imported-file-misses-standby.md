# An edit of an imported file does not reach its standby

Date: 2027-01-06. Findings: review 281, which is fixed, and review 142, which is open.

Found by the fixer of durability 1, while trying the same edit on a disk with a standby.

## How it showed

Another program wrote to an imported file while its agent was down. Either the agent had been killed, or a power cut then undid the file's times. The owner served the edit, the standby was
shown as current without it, and a promotion changed the disk back. No write of the guest's was lost.

## Cause

Only the time of the last write shows such an edit, unless it overwrites one of [the samples](bug-history-3-overwritten-image-is-served.md). That time was compared only with the one that an orderly close had stored.

## Fix

After a crash it is compared with the time of the intent log (`volume/volume/image_file.rs`). If the log says that every batch is durable, the agent has written the log after the image, so
any later time is another program's. Otherwise, and after a reboot or on another file system, the image must be a minute later. The logs are then replayed as usual, and the backlogs are dropped. Nothing is quarantined.

## Test

`an_imported_file_that_was_edited_after_a_kill_serves_without_its_backlog`, in `crates/volume/tests/parted_images.rs`, fails without the fix.

## Cost

An imported owner reads its intent log once more after a crash. A clock that has jumped, a file server whose clock is a minute ahead, or a crash after a write has stalled for a minute can cost a comparison by hash and a full backup.

## What is left

An edit within that minute is missed. So is one whose times a power cut has undone.

**The attempt.** An imported owner dropped its backlogs whenever its file system had been mounted anew. The story then passed. But that happens at every reboot, so it breaks two promises for every
imported disk: that a move or a standby goes on from where it was after a crash (P24), and that the record of changes for backups survives a power cut (P103). It was not kept.

**The second attempt.** [A clone of the file](bug-review-140-return-overwrites-edited-file.md) makes an edit's time durable on XFS, and with one the story passed. But ext4 has no clones, and an agent that crashes cannot make one.
While it exists, every overwrite needs free space, so the edit itself can fill the host. It was not kept.

**Why no narrower rule exists.** After that power cut, the copy's files and the image's attributes are exactly what an ordinary reboot leaves. Only reading the whole file can tell the two apart. An owner that keeps those
promises calls its standby current before it can have read the file, and a promotion in that time changes the disk. A comparison in the background only shortens that time, and
[scrubbing](../docs/protection.md) is such a comparison.
