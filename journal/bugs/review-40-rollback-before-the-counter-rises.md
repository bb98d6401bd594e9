# A rollback to just before a write left an imported image's backlog incomplete

Date: 2027-01-05. Finding: review 40. Status: fixed. Found in an attempt to break the fixes of session 1.

Found in session 1, by the attempts to break the fix of volume 1.

## How it showed

The agent's device was reverted to just before a write that had reached an imported image on another volume. The guest read that write back and flushed. The standby was never sent it,
and a promotion lost it.

## Cause

The image's sync counter rises only after a sync. Until then the rollback of the other files looks exactly like a power cut, after which the intent log was trusted.

## Fix

An owner whose image has a sync counter keeps its backlogs only if its files are provably untouched, or if the image is as an orderly close left it (`volume/volume/image_file.rs`).
Its logs are still replayed, because every later flush would have raised the counter. Raising the counter before each batch would have cost every batch three more syncs.

## Test

`no_backlog_is_trusted_that_was_rolled_back_before_the_counter_had_risen`, in `lab/simulation/tests/reverted_images.rs`. It failed with the fix switched off.

## Cost

After a power cut, the replicas of an imported image on another file system are compared by hash, and its next backup is a full one. On ZFS, and before Linux 6.8, a crash of the
agent costs the same. An orderly reboot costs nothing.
