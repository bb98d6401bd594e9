# An edit of an imported file does not reach its standby

Date: 2027-01-06. Findings: review 281 and review 142, which are fixed, and review 706, which is open.

Found by the fixer of durability 1, while trying the same edit on a disk with a standby.

## How it showed

Another program wrote to an imported file while its agent was down. Either the agent had been killed, or a power cut then undid the file's times. The owner served the edit, the standby was
shown as current without it, and a promotion changed the disk back. No write of the guest's was lost.

## Cause

Only the time of the last write shows such an edit, unless it overwrites one of [the samples](history-3-overwritten-image-is-served.md). That time was compared only with the one that an orderly close had stored.

## Fix

After a crash it is compared with the time of the intent log (`volume/volume/image_file.rs`). If the log says that every batch is durable, the agent has written the log after the image, so
any later time is another program's. Otherwise the image must be 3 s later, or a minute if it is on another file system. The logs are then replayed as usual, and the backlogs are dropped. Nothing is quarantined.

## Test

`an_imported_file_that_was_edited_after_a_kill_serves_without_its_backlog`, in `crates/volume/tests/parted_images.rs`, fails without the fix.

## Cost

An imported owner reads its intent log once more after a crash. A clock that has jumped, a file server whose clock is a minute ahead, or a crash after a write has stalled for 3 s can cost a comparison by hash and a full backup.

## Times that a power cut has undone (review 142)

After such a power cut, the copy's files and the image's attributes are exactly what an ordinary reboot leaves. Only reading the whole file can tell the two apart. So an imported file's times now count only within
one mount. After a reboot an owner gives up its backlogs, and its replicas are compared by hash before they are called current. It keeps each move's count of bytes.

A replica in an imported file had the same gap, and has no log to compare times with. Unless it was closed in good order within the same mount, it keeps its recovery point, and no stream resumes from its checkpoint.

`an_edit_of_an_imported_file_that_a_power_cut_has_hidden_reaches_the_standby`, in the acceptance module `returns`, and `a_standby_in_an_imported_file_keeps_its_point_after_a_kill_and_is_compared`, in `parted_images.rs`, were seen to fail without the fix.

**The cost** had kept this rule out for two sessions. Every reboot of an imported disk's owner now has its replicas read all their data and be sent a 256th of it as hashes, and makes its next backup a full one. A sync standby is not in
sync meanwhile. On ZFS and before Linux 6.8 that follows every restart of the agent. No block that a replica has is sent again (P24), and `backup begin` says that the record could not be trusted (P103). Images on another
file system already paid this after a power cut. A disk that has been moved to an image of the agent's own pays nothing.

[A clone of the file](review-140-return-overwrites-edited-file.md) would make an edit's time durable without that cost, but only on XFS, and the edit could then fill the host.

## What is left (review 706)

A busy agent writes the image just after its log, and may be killed at any moment. An edit that ends within those 3 s, or that minute, leaves the same times as the agent's own last write. Found by the fixer of review 142, in session 4.

The only rule that closes this is to compare after every crash of a busy agent. Then one ordinary kill would leave every busy imported disk of the host without a standby in sync for as long as it takes to read it, and a second
fault in that time would cost flushed writes of guests. That is worse than missing a write which began while the agent was still running, or within seconds of its end, so it was not done.
